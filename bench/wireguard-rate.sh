#!/usr/bin/env bash
# Measures IMIX through two wireguard-go processes with the benchmark's generator, sink and search.
# The arguments go to `zanmere-bench tunnel`. Needs root or unprivileged user namespaces.
set -euo pipefail

# Leaving the namespaces ends every process and removes every device and mount.
if [ "$$" -ne 1 ]; then
  exec unshare --map-root-user --net --mount-proc --pid --kill-child "$0" "$@"
fi
mount -t tmpfs tmpfs /run
ip link set lo up

# start_peer INDEX PEER_INDEX
start_peer() {
  wireguard-go --foreground "wg$1" &>"/run/wg$1.log" &
  pids+=("$!")
  timeout 10 sh -c "until test -S /run/wireguard/wg$1.sock; do sleep 0.1; done"
  wg set "wg$1" private-key "/run/key$1" listen-port "5182$1" \
    peer "$(wg pubkey <"/run/key$2")" endpoint "127.0.0.1:5182$2" allowed-ips "192.0.2.$2"
  ip address add "192.0.2.$1/32" dev "wg$1"
  ip link set "wg$1" mtu 1440 up
}

pids=()
(umask 077 && wg genkey >/run/key1 && wg genkey >/run/key2)
start_peer 1 2
start_peer 2 1

# Both ends are in this namespace, so the tunnel's route has to precede the local table.
ip route add 192.0.2.2 dev wg1 src 192.0.2.1 table 1
ip rule add priority 1 iif lo lookup 1
ip rule add priority 2 lookup local
ip rule delete priority 0
echo 1 >/proc/sys/net/ipv4/conf/wg2/accept_local
echo 0 | tee /proc/sys/net/ipv4/conf/{all,wg2}/rp_filter >/dev/null

"$(dirname "$0")/../build/bin/zanmere-bench" tunnel 192.0.2.2:9000 "$@" --pid "${pids[@]}"
