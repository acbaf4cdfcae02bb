# The lab's ports, processes and joins

**Ports.** Labs run side by side, are resumed later, and leave two ports per member unbound. Ports
chosen by the kernel, or probed on 127.0.0.1, can be taken meanwhile, and a machine-wide table of
reservations needs cleaning. So each lab draws an address from 127.0.0.0/8 and avoids the ephemeral
range. Two labs draw the same one with a probability of 1 in 16.7 million.

**Processes.** A pid file misses a child if the launcher is interrupted before writing it, and needs
extra checks for zombies and reused identifiers. A POSIX lock that the child takes before `exec` has
none of these faults, and `F_GETLK` names the holder. It costs a `fork` in place of `posix_spawn`.

**Joins.** One lock for a whole join would let an unreachable region delay joins that do not need
it. So a join reserves its name, ports and prefixes under the lock and then works without it. Two
unfinished joins with overlapping prefixes would each plan without the other, so the second is
refused. A delegation cannot simply be undone, because withdrawn addresses stay protected, so
conflicts are found in the states of all registries before the first change.

**Do the tests detect faults?** A build without four checks failed the corresponding four tests:
registration of nested prefixes, refusal of a fully covered prefix, refusal of overlapping
reservations, and closing inherited descriptors.
