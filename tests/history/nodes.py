"""The nodes of a run. The last member of each region has two routers."""

import itertools


def select_nodes(nodes, kind, alliance=None):
    return [node for node in nodes if node.kind == kind and alliance in (None, node.alliance)]


def select_members(nodes):
    """Returns the first router of each member."""
    return [node for node in select_nodes(nodes, "member") if node.name == node.member_name]


def add_second_routers(lab):
    """Starts this host's second routers. Returns the nodes of all hosts, with `has_sibling` set."""
    nodes, local_nodes = lab.list_nodes(on_all_hosts=True), lab.list_nodes()
    last_members = {member.alliance: member for member in select_members(nodes)}.values()
    for member in last_members:
        if member in local_nodes:
            lab.wait_until_ready(router := lab.add_second_router(member))
            first_router_offset_ms = lab.set_clock_offset(router, 0)
            lab.set_clock_offset(router, -first_router_offset_ms)
    nodes = [node.replace(has_sibling=node in last_members) for node in nodes]
    return nodes + [node.describe_second_router() for node in nodes if node.has_sibling]


def add_peerings(lab):
    """Makes the first and the last member of two regions direct peers, if they are on this host."""
    members = select_members(lab.list_nodes(on_all_hosts=True))
    regions = [select_nodes(members, "member", alliance)
               for alliance in (members[0].alliance, members[-1].alliance)]
    for pair in itertools.product(*((region[0], region[-1]) for region in regions)):
        if set(pair) <= set(lab.list_nodes()):
            lab.peer(*pair)
