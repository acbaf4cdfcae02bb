"""A testbed of carriers in network namespaces, deployed as the manual describes."""
