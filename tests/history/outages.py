"""What the fault of a member's router may do to a flow. No other fault may have any effect."""

import math

from history.link_faults import LINK_FAULTS, RECOVERABLE_LINK_FAULTS
from support.promises import COPY_WINDOW_S, LEASE_S, RECOVERY_DEADLINE_S, TIMESTAMP_TOLERANCE_S

# While its registry is down, a router asks the witnesses 6 s after its last renewal.
MIN_REMAINING_LEASE_S = LEASE_S - 6
# A packet that is resent can still be under way this long after it was sent.
MAX_DELAY_S = 1
# A member's router keeps forwarding through these.
HARMLESS_FAULTS = (*RECOVERABLE_LINK_FAULTS, "block_registry")


def is_outage(fault):
    return fault.nodes[0].kind == "member" and fault.kind not in HARMLESS_FAULTS


def is_receiver(router, flow):
    return router.member_name in (flow.receiver, *flow.other_receivers)


def is_endpoint_outage(fault, flow):
    """Returns whether `fault` stops the router at which `flow` enters, or its only receiver."""
    router = fault.nodes[0]
    return is_outage(fault) and (flow.target in (router.inside, router.outside)
                                 or is_receiver(router, flow) and not router.has_sibling)


def find_stop_time(fault):
    """Returns from when the router of `fault` may drop packets, if the fault lasts until then."""
    return fault.start_time + (MIN_REMAINING_LEASE_S if fault.kind == "isolate" else 0)


def list_affected_seconds(start_time, repair_time):
    # A router's queue can hold packets from before the fault.
    return range(math.floor(start_time - TIMESTAMP_TOLERANCE_S),
                 math.floor(repair_time + RECOVERY_DEADLINE_S))


def list_outage_seconds(faults, flow):
    """Returns the seconds in which `flow` has no router at one end, so that it does not count."""
    return {second for fault in faults
            if is_endpoint_outage(fault, flow) and find_stop_time(fault) <= fault.end_time
            for second in list_affected_seconds(find_stop_time(fault), fault.end_time)}


def may_duplicate(faults, flow, delivery_time):
    """Returns whether one of two receiving routers was down, hung, unready or cut off then."""
    return any(is_outage(fault) and fault.kind != "lose_10_percent"
               and fault.nodes[0].has_sibling and is_receiver(fault.nodes[0], flow)
               and find_stop_time(fault) <= min(delivery_time, fault.ready_time)
               and delivery_time <= fault.ready_time + COPY_WINDOW_S for fault in faults)


def may_send_natively(fault, flow, delivery, enforcement_time):
    """Returns whether `fault` explains why the first router of `flow` sent `delivery` upstream.

    Settlement does not wait for a router without a lease. If that router has missed the enforcement
    of a prefix, it treats the prefix as on trial or as a non-member's.
    """
    router = fault.nodes[0]
    return (is_outage(fault) and fault.kind not in LINK_FAULTS
            and flow.target == router.inside
            and delivery.receiver == f"{router.member_name}.upstream"
            and (fault.start_time < enforcement_time or fault.kind == "restore")
            and find_stop_time(fault) < delivery.start_time < fault.ready_time + MAX_DELAY_S)
