# Run with `promtool test rules`. Each alert must fire for the faulty series and for nothing else.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="zanmere",instance="faulty"}', values: '0x30'}
      - {series: 'up{job="zanmere",instance="healthy"}', values: '1x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereNodeDown",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_ready{instance="faulty"}', values: '0x30'}
      - {series: 'zanmere_ready{instance="healthy"}', values: '1x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereNodeNotReady",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_lease_remaining_seconds{instance="faulty"}', values: '5x30'}
      - {series: 'zanmere_lease_remaining_seconds{instance="healthy"}', values: '12x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereLeaseExpiring",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_lease_from_witnesses{instance="faulty"}', values: '1x30'}
      - {series: 'zanmere_lease_from_witnesses{instance="healthy"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereRegistryUnavailable",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_witness_attesting{side="lower",instance="faulty"}', values: '0x30'}
      - {series: 'zanmere_witness_attesting{side="lower",instance="healthy"}', values: '1x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereWitnessNotAttesting",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_peer_max_clock_offset_seconds{instance="faulty"}', values: '1.2x30'}
      - {series: 'zanmere_peer_max_clock_offset_seconds{instance="healthy"}', values: '0.8x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereClockOffsetHigh",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_peers_down{instance="faulty"}', values: '1x30'}
      - {series: 'zanmere_peers_down{instance="healthy"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmerePeerDown",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_direct_peers_in_fallback{instance="faulty"}', values: '1x30'}
      - {series: 'zanmere_direct_peers_in_fallback{instance="healthy"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ZanmereDirectPeerInFallback",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_socket_dropped_datagrams_total{instance="faulty"}', values: '0+100x30'}
      - {series: 'zanmere_socket_dropped_datagrams_total{instance="healthy"}', values: '100x30'}
      - {series: 'zanmere_device_dropped_packets_total{instance="gateway"}', values: '0+100x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereRouterOverloaded",instance="faulty"}', value: 1}
          - {labels: '{alertname="ZanmereRouterOverloaded",instance="gateway"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_dropped_packets_total{instance="faulty"}', values: '0+900000x30'}
      - {series: 'zanmere_dropped_packets_total{instance="healthy"}', values: '0+6000x30'}
      - {series: 'zanmere_dropped_packets_total{instance="mixed",reason="missing_tag"}', values: '0+420000x30'}
      - {series: 'zanmere_dropped_packets_total{instance="mixed",reason="source_not_owned"}', values: '0+420000x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereDropRateHigh",instance="faulty"}', value: 1}
          - {labels: '{alertname="ZanmereDropRateHigh",instance="mixed"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_replica_has_leader{alliance="faulty",instance="a"}', values: '0x30'}
      - {series: 'zanmere_replica_has_leader{alliance="healthy",instance="a"}', values: '0x30'}
      - {series: 'zanmere_replica_has_leader{alliance="faulty",instance="b"}', values: '0x30'}
      - {series: 'zanmere_replica_has_leader{alliance="healthy",instance="b"}', values: '1x30'}
    promql_expr_test:
      - expr: count by (alertname, alliance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereRegistryWithoutLeader",alliance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_state_revision{instance="faulty"}', values: '5x30'}
      - {series: 'zanmere_state_revision{instance="healthy"}', values: '5+1x30'}
      - {series: 'zanmere_replica_confirmed_revision{instance="faulty"}', values: '4x30'}
      - {series: 'zanmere_replica_confirmed_revision{instance="healthy"}', values: '4+1x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereChangeUnconfirmed",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_replica_storage_failed{instance="faulty"}', values: '1x30'}
      - {series: 'zanmere_replica_storage_failed{instance="healthy"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereReplicaStorageFailed",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_state_cache_write_failed{instance="faulty"}', values: '1x30'}
      - {series: 'zanmere_state_cache_write_failed{instance="healthy"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereStateCacheWriteFailed",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_config_reload_failed{instance="faulty"}', values: '1x30'}
      - {series: 'zanmere_config_reload_failed{instance="healthy"}', values: '0x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereReloadFailed",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_member_stage{instance="faulty",stage="trial"}', values: '1x30'}
      - {series: 'zanmere_member_stage{instance="healthy",stage="enforced"}', values: '1x30'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ZanmereMemberNotEnforced",instance="faulty"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zanmere_ready{instance="faulty0"}', values: '1x30'}
      - {series: 'zanmere_lease_remaining_seconds{instance="faulty0",alliance="faulty",side="lower"}', values: '14x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="faulty0",worker="0"}', values: '0+21x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="faulty0",worker="1"}', values: '0+21x30'}
      - {series: 'zanmere_ready{instance="faulty1"}', values: '1x30'}
      - {series: 'zanmere_lease_remaining_seconds{instance="faulty1",alliance="faulty",side="lower"}', values: '14x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="faulty1",worker="0"}', values: '0+21x30'}
      - {series: 'zanmere_ready{instance="healthy0"}', values: '1x30'}
      - {series: 'zanmere_lease_remaining_seconds{instance="healthy0",alliance="healthy",side="lower"}', values: '14x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="healthy0",worker="0"}', values: '0+21x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="healthy0",worker="1"}', values: '0+21x30'}
      - {series: 'zanmere_ready{instance="healthy1"}', values: '1x30'}
      - {series: 'zanmere_lease_remaining_seconds{instance="healthy1",alliance="healthy",side="lower"}', values: '14x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="healthy1",worker="0"}', values: '0+21x30'}
      - {series: 'zanmere_worker_busy_seconds_total{instance="healthy1",worker="1"}', values: '0+21x30'}
    promql_expr_test:
      - expr: count by (alertname, alliance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ZanmereAllianceCannotLoseBorder",alliance="faulty"}', value: 1}
