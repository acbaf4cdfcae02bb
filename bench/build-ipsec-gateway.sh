#!/usr/bin/env bash
# Usage: build-ipsec-gateway.sh BUILD_DIRECTORY
# Builds DPDK's example IPsec gateway, from Debian's dpdk-doc, as BUILD_DIRECTORY/bin/ipsec-secgw.
set -euo pipefail

directory=$1/dpdk-examples
mkdir -p "$directory"
cp -r /usr/share/dpdk/examples/{common,ipsec-secgw} "$directory"
# A memif device offers neither checksum offload nor receive-side scaling.
sed -i 's/= RTE_ETH_MQ_RX_RSS,/= RTE_ETH_MQ_RX_NONE,/; s/= RTE_ETH_RX_OFFLOAD_CHECKSUM,/= 0,/' \
  "$directory/ipsec-secgw/ipsec-secgw.c"
CFLAGS=-O3 make --silent -C "$directory/ipsec-secgw"
cp "$directory/ipsec-secgw/build/ipsec-secgw" "$1/bin"
