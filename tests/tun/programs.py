"""Inspects and removes the BPF programs of a link, as another program on the host could."""

import ctypes
import os
import socket

from support.namespaces import enter_network_namespace

LIBBPF = ctypes.CDLL("libbpf.so.1")
TCX_ATTACH_TYPES = {"ingress": 46, "egress": 47}
MAX_PROGRAM_COUNT = 64


def list_tcx_programs(host, link, hook):
    """Returns None on a kernel without tcx, whose programs are tc filters."""
    ids, count = (ctypes.c_uint32 * MAX_PROGRAM_COUNT)(), ctypes.c_uint32(MAX_PROGRAM_COUNT)
    with enter_network_namespace(host.namespace):
        status = LIBBPF.bpf_prog_query(socket.if_nametoindex(link), TCX_ATTACH_TYPES[hook], 0, None,
                                       ids, ctypes.byref(count))
    return ids[:count.value] if status == 0 else None


def has_program(host, link, hook="ingress"):
    ids = list_tcx_programs(host, link, hook)
    return bool(ids) if ids is not None else "zanmere" in host.run("tc", "filter", "show", "dev",
                                                                   link, hook)


def detach_programs(host, *links, hooks=tuple(TCX_ATTACH_TYPES)):
    for link in links:
        for hook in hooks:
            ids = list_tcx_programs(host, link, hook)
            if ids is None:
                host.run("tc", "filter", "delete", "dev", link, hook, check=False)
            for program_id in ids or ():
                descriptor = LIBBPF.bpf_prog_get_fd_by_id(program_id)
                with enter_network_namespace(host.namespace):
                    LIBBPF.bpf_prog_detach2(descriptor, socket.if_nametoindex(link),
                                            TCX_ATTACH_TYPES[hook])
                os.close(descriptor)
