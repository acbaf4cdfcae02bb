# The administration and diagnosis commands of the previous release. upgrade.py sources this file
# with ROUND=1 before the upgrade, and with ROUND=2 after it. Each round leaves its records behind.
set -x
mkdir "/root/round$ROUND"
cd "/root/round$ROUND"
member=as6450$ROUND
block=172.2$ROUND

zanmere identity create router
zanmere identity export router router router.toml --name "spare$ROUND" --outside "127.0.0.9:710$ROUND"
zanmere identity create admin
zanmere identity export admin admin admin.toml

federation prefix add north "$block.0.0/16" "2001:db8:$ROUND::/48"
north member add "$member" --prefix "$block.0.0/20" --prefix "2001:db8:$ROUND::/48" \
  --idempotency-key "add-$member" --timeout 60 --json
north member add "$member-removed" --prefix "$block.16.0/24"
north member remove "$member-removed"
federation prefix add hub "192.168.$ROUND.0/25" "192.168.$ROUND.128/25"
federation prefix remove hub "192.168.$ROUND.0/25" "192.168.$ROUND.128/25"
federation prefix release "192.168.$ROUND.0/25"
north prefix exclude "$member" "$block.2.0/24" "$block.3.0/24"
north prefix include "$member" "$block.3.0/24"

printf '%s\n' "ASN,IP Prefix" "${member^^},"{$block.0.0/20,$block.32.0/20,2001:db8:$ROUND::/48} \
  > roas.csv
north prefix import "$member" roas.csv --dry-run
north prefix import "$member" roas.csv --asn "${member#as}" --prune

north member list --json | python3 -c '
import json, sys
print("alliance,member,prefix")
for member in json.load(sys.stdin)["members"]:
    for prefix in member["prefixes"]:
        print("north", member["name"], prefix, sep=",")' > members.csv
echo "north,$member-applied,$block.64.0/20" >> members.csv
north member apply members.csv --dry-run
north member apply members.csv --prune

north router add alpha router.toml
north router update "spare$ROUND" --outside "127.0.0.9:720$ROUND"
north router drain "spare$ROUND"
north router resume "spare$ROUND"
north router revoke "spare$ROUND"
north admin add "$member" admin.toml --participant "$member"
zanmere seed rotate "$member" --descriptor ~alpha/north.toml --identity admin
north admin revoke "$member"
north admin add "$member" admin.toml
north seed rotate --all
systemctl stop zanmere-router@alpha-border
north witness off alpha-border
systemctl start zanmere-router@alpha-border
north witness on alpha-border

north alliance export north.toml
federation member update north --child north.toml
north alliance attach ~alpha/federation.toml
north registry status
north registry audit --from 2
north prefix list "$member"

config=/etc/zanmere/alpha-router/config.toml
sudo -u zanmere zanmere router rotate-key $config
systemctl reload zanmere-router@alpha-router
zanmere router status --json $config
zanmere router drops -o drops.pcapng $config
zanmere explain 10.1.0.2 10.4.0.1 $config
for config in /etc/zanmere/{alpha,beta,hub}-*/config.toml; do zanmere config check "$config"; done
