# An ARP request brought a one-way DPDK link back into use

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** An edge router received nothing on one of two links. About 35 s later, all inbound tagged packets were lost, and the router was ready.
- **Cause:** Every ARP message of the next hop counted as a response, including the broadcasts that follow the expiry of its own entries.
- **Fix:** Only a reply counts. A request still updates the MAC address.
- **Cost and limits:** None.
- **Test:** `NeighborAgentTest.TakesNoRequestOfTheNextHopForAResponse`.
