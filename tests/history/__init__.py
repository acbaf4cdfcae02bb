"""Records what clients see of a lab under random faults, and checks it against the promises."""
