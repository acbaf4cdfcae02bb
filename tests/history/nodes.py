"""The nodes of a run. The last member of each region has two routers."""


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
