#!/usr/bin/env bash
# Measures one TCP stream through member routers and through wireguard-go, in alternating runs.
# Both send their UDP datagrams over one loopback device with a 1,500-byte MTU. Needs root.
set -euo pipefail

: "${RUN_COUNT:=5}" "${RUN_SECONDS:=10}"
: "${ZANMERE_BINARY:=$(dirname "$0")/../build/bin/zanmere}"

# Leaving the namespaces ends every process and removes every device and mount.
if [ "$$" -ne 1 ]; then exec unshare --net --mount-proc --pid --kill-child "$0"; fi
mount -t tmpfs tmpfs /run
ip link set lo mtu 1500 up

# By tunnel: the client's namespace, the server's namespace and the server's address.
declare -A tunnels

# start_lab NAME SHAPE
start_lab() {
  "$ZANMERE_BINARY" lab up "/run/$1" --shape "$2" --tun >&2
  tunnels[$1]=$("$ZANMERE_BINARY" lab status "/run/$1" --json | jq --raw-output '
    .nodes | map(select(.kind == "member"))
    | "\(.[0].namespace) \(.[1].namespace) \(.[1].host_addresses[0])"')
}

# start_wireguard_peer INDEX PEER_INDEX
start_wireguard_peer() {
  wireguard-go "wg$1" &>"/run/wg$1.log"
  wg set "wg$1" private-key "/run/key$1" listen-port "5182$1" \
    peer "$(wg pubkey <"/run/key$2")" endpoint "127.0.0.1:5182$2" allowed-ips "192.0.2.$2"
  ip netns add "wg$1"
  ip link set "wg$1" netns "wg$1"
  ip -netns "wg$1" address add "192.0.2.$1/24" dev "wg$1"
  ip -netns "wg$1" link set "wg$1" up
}

start_wireguard() {
  (umask 077 && wg genkey >/run/key1 && wg genkey >/run/key2)
  start_wireguard_peer 1 2
  start_wireguard_peer 2 1
  tunnels[wireguard-go]="wg1 wg2 192.0.2.2"
}

start_lab zanmere-2-routers 1x1x2
start_lab zanmere-6-routers 2x1x1
start_wireguard
for name in "${!tunnels[@]}"; do
  read -r client server address <<<"${tunnels[$name]}"
  ip netns exec "$server" iperf3 --server --daemon
  ip netns exec "$client" ping -n -c 2 -w 20 "$address" >/dev/null
done

for _ in $(seq "$RUN_COUNT"); do
  for name in "${!tunnels[@]}"; do
    read -r client _ address <<<"${tunnels[$name]}"
    ip netns exec "$client" iperf3 --client "$address" --time "$RUN_SECONDS" --json \
      >>"/run/$name.json"
  done
done

for name in "${!tunnels[@]}"; do
  jq --slurp --raw-output --arg name "$name" '
    map(.end.sum_received.bits_per_second / 1e7 | round / 100) | sort
    | "\($name): median \(.[length / 2 | floor]) Gbit/s, worst \(first), best \(last)"' \
    "/run/$name.json"
done | sort
