"""The limits that the product promises."""

PERIOD_S = 10
LEASE_S = 15
TIMESTAMP_TOLERANCE_S = 1.5
SEED_EXPIRY_DEADLINE_S = 18
# P2
MAX_LOSS_RATIO = 0.0001
LOSS_WINDOW_S = 60
# P4
MEMBERSHIP_DEADLINE_S = 2 * PERIOD_S
# P5
RECOVERY_DEADLINE_S = PERIOD_S
# Each of a member's routers may deliver a packet once, within this time of a fault of one of them.
COPY_WINDOW_S = 2
