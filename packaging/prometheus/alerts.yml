# Alert rules for routers and replicas that Prometheus scrapes as the job "zanmere".
groups:
  - name: zanmere
    rules:
      - alert: ZanmereNodeDown
        expr: up{job="zanmere"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer scrapes.
      - alert: ZanmereNodeNotReady
        expr: zanmere_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node is not ready. /readyz says why.
      - alert: ZanmereLeaseExpiring
        expr: zanmere_lease_remaining_seconds < 6
        labels: {severity: critical}
        annotations:
          summary: The router has missed two renewals, and drops member traffic once its lease ends.
      - alert: ZanmereRegistryUnavailable
        expr: zanmere_lease_from_witnesses == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Only witnesses renew the lease. Restart routers only one at a time.
      - alert: ZanmereWitnessNotAttesting
        expr: zanmere_witness_attesting{side="lower"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The border cannot renew leases during a registry outage.
      - alert: ZanmereClockOffsetHigh
        expr: zanmere_peer_max_clock_offset_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A peer's clock is near the 1.5 s tolerance. `router status` names the peer.
      - alert: ZanmerePeerDown
        expr: zanmere_peers_down > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A peer does not answer. `router status` names it.
      - alert: ZanmereDirectPeerInFallback
        expr: zanmere_direct_peers_in_fallback > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A direct peer's packets pass the borders. `router peers` names the cause.
      - alert: ZanmereRouterOverloaded
        expr: >-
          rate(zanmere_socket_dropped_datagrams_total[2m]) > 0
          or rate(zanmere_device_dropped_packets_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The kernel drops packets before the router reads them. Raise worker_count.
      # Only borders have a lower side. The limit is 80% of the workers that remain without the
      # largest ready border.
      - record: alliance_border:worker_utilization:rate5m
        expr: >-
          rate(zanmere_worker_busy_seconds_total[5m])
          * on (instance) group_left (alliance) (zanmere_lease_remaining_seconds{side="lower"} > bool 0)
          and on (instance) zanmere_ready == 1
      - alert: ZanmereAllianceCannotLoseBorder
        expr: >-
          sum by (alliance) (alliance_border:worker_utilization:rate5m)
          > 0.8 * (count by (alliance) (alliance_border:worker_utilization:rate5m)
          - max by (alliance) (count by (alliance, instance) (alliance_border:worker_utilization:rate5m)))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The other borders could not carry the traffic of the largest. Add borders or workers.
      - alert: ZanmereDropRateHigh
        expr: sum without (reason) (rate(zanmere_dropped_packets_total[2m])) > 10000
        for: 3m
        labels: {severity: info}
        annotations:
          summary: The router drops over 10,000 packets per second. `router drops` has samples.
      - alert: ZanmereRegistryWithoutLeader
        expr: max by (alliance) (zanmere_replica_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The registry cannot save changes or grant leases.
      - alert: ZanmereChangeUnconfirmed
        expr: zanmere_replica_confirmed_revision < zanmere_state_revision offset 2m
        labels: {severity: warning}
        annotations:
          summary: A saved change has waited two minutes for witnesses.
      - alert: ZanmereReplicaStorageFailed
        expr: zanmere_replica_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: The replica cannot write its log. Check its disk.
      - alert: ZanmereStateCacheWriteFailed
        expr: zanmere_state_cache_write_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The router forwards, but might not recover from a restart during a registry outage.
      - alert: ZanmereMemberNotEnforced
        expr: zanmere_member_stage{stage!="enforced"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Anybody can spoof some of the member's addresses. Silence this during a planned trial.
      - alert: ZanmereReloadFailed
        expr: zanmere_config_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: The node refused its configuration file and runs the previous one. The log says why.
