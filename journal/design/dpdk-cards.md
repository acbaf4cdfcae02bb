# DPDK on real cards and between real routers

## Problem

The back end had run only on virtual devices, between Linux hosts that sent nothing but test traffic. Reading the drivers of
DPDK 22.11, running the package on QEMU's cards and replaying a carrier's link protocols each found faults.

## Drivers

| Finding | How we knew | Change |
|---|---|---|
| The AVX2 receive functions of ice and i40e refill 64 and 32 descriptors per call, whatever they return. | On a software ring under overload, requests of 256 returned freed buffers in 6 of 6 runs, and requests of 32 in none. | Cards get requests of 32. Virtual devices keep large ones, because memif pays a cache miss per call. |
| ena wants the sum of the pseudo-header only on some devices. | Source | The checksum field stays 0, and `rte_eth_tx_prepare` fills it. |
| mlx5 and ena pass the MTU to the card only in `rte_eth_dev_set_mtu`. | Source | The router calls it. |
| e1000e rounds its buffer size down to a power of 2, and chains a 9,000-byte frame. | QEMU | The worker joins the segments. Buffers of 16 KiB would have cost 1.8 times the memory. |

`tests/dpdk/device_test.cpp` models the first three and the reset event. Each of its tests failed on the earlier code.

## Resets

| Option | Result |
|---|---|
| `rte_eth_dev_reset`, and configure again | Only the one link pauses. But AF_XDP, TAP and bnxt have no such operation, and we could run it on no device that reports resets. |
| Close the device and probe it again | AF_XDP's close does not return the 2,048 buffers of each fill queue, so a few rounds would empty the pool. |
| Exit, and let systemd restart the router | A router without a supervisor stays down. |
| **Execute the program again** | Chosen. It uses the start-up code, which every driver has been tested with. All links pause: on AF_XDP the router had its lease after 1.0 s, and was ready after 3.4 s. |

A missing interface causes no restart until it is back, because the start would fail and take the other links down.

ena reports a reset only from its watchdog, which needs DPDK's timers. The router does not run them. That watchdog also
resets a device whose transmit completions are collected late, which an idle worker could cause, and we had no device to try it on.

## The link's own addresses

The edge router sends ICMP errors from its link address, which usually belongs to the upstream. The rules dropped them as
spoofed, and TCP to a narrower LAN stalled. Passing only ICMP errors would have left ping, NTP and DHCP renewals broken.
Bypassing the rules for these addresses, as a TUN gateway does, would let spoofed packets reach them where they are enforced.
They therefore count as a customer's, except that no further router is assumed behind them.

## Aggregated links

The neighbours hash frames over the cables without regard to which of our ports has their MAC address. Each port also
answered ARP with its own address, so the neighbour's entry kept changing. Giving all ports one address, as bonding does,
would have hidden which cable a probe has crossed. Only the first port therefore announces the router's address. The others
probe from their own MAC addresses without an IP address, and an answer counts for the port that it names. The router infers
an aggregate from equal subnets and next hops, so existing configurations need no new key.
