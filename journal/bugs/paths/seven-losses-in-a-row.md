# Two lossy links in series lost a packet

**Found by.** A developer (a model), in the path simulation on seeds outside CI's.

**Symptom.** With 10% loss on the links of both members, 1 of 300 seeds lost one of 90,000 packets.

**Cause.** The packet used all six resends. At 19% loss, seven transmissions fail for one packet in 110,000 unless they have redundant copies.

**Fix.** Only its age limits a packet's resends if the peer is ready, receives over 65% of the datagrams and has no rate limit.
The budget still bounds their rate.

**Cost.** Such a packet can arrive up to 2.6 s late.

**Tests.** `LossyLinksTest` in the path simulation.
