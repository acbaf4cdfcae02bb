#pragma once

#include "gateway/bpf/label_map.h"

// The memory that the router writes and the BPF programs read. The programs contain no rule about
// addresses: the router evaluates `Rules` for each pair of address classes, and stores the results.

namespace zanmere::bpf {

/// Increment it with any change of a structure that outlasts a process: those of this header, of
/// label_map.h and of host_maps.h.
constexpr __u32 kLayoutVersion = 3;

/// Zero is `kInspect`, so a table that no router has written leaves every decision to the router.
enum class Action : __u8 {
  /// The router decides. A packet that passes continues at the hook that has redirected it.
  kInspect,
  kPass,
  kDrop,
  /// The router gets the packet, and does not return it.
  kTag,
};

/// The parts of a packet, other than its addresses, that can change its verdict.
enum Feature : __u8 {
  kIcmpError = 1,
  /// IPv4 options or IPv6 extension headers, which may contain a source route.
  kOptions = 2,
  kRoutingProtocol = 4,
  /// One of the kinds of traffic in `kExemptions`.
  kNodeProtocol = 8,
};

/// Clang 14 describes a member function as a field, which the kernel refuses. The structures in the
/// parameters of a global function therefore have none.
struct Decision {
  Action action;
  /// The `DropReason` of `kDrop`.
  __u8 drop_reason;
  /// A packet with one of these features is inspected instead.
  __u8 inspected_features;

  friend bool operator==(const Decision&, const Decision&) = default;
};

/// By the way in which a packet arrives.
enum Rule : __u8 {
  kBare,
  kInterior,
  /// Like `kBare`, if the destination were a customer's.
  kBareToCustomer,
  /// From the inside, at the link on which it leaves, and thus after NAT.
  kInside,
  /// The same, if the source were a customer's.
  kInsideFromCustomer,
  /// From the inside, at the link on which it arrives. It passes what NAT could still change.
  kInsideArrival,
  kHostInput,
  kHostOutput,
  kRuleCount,
};

enum ClassFlag : __u8 {
  kProtected = 1,
  kEnforced = 2,
  kOwnSource = 4,
  kCustomer = 8,
  /// The router accepts the source from an interior link if it arrives on the inside device.
  kInteriorSource = 16,
  /// The host's address needs validation even under a lease.
  kValidatedHost = 32,
  kOwnDestination = 64,
  kUnknownClass = 128,
};

constexpr __u8 kUnknownClassFlags = kProtected | kEnforced | kValidatedHost | kUnknownClass;

struct alignas(8) PairDecisions {
  Decision by_rule[kRuleCount];
  __u8 source_flags;
  __u8 destination_flags;
};

enum LeaseState : __u8 {
  kLeased,
  kUnleased,
  /// The process that wrote the table has ended or hangs.
  kAbandoned,
  kLeaseStateCount,
};

/// A class contains the labels that `Rules` treats alike. Class 0 has no decisions. It takes the
/// labels beyond this limit, and `kUnknownLabel`.
constexpr __u32 kMaxClassCount = 64;

/// The part of one generation that is not in the label maps.
struct Bank {
  __u8 classes_by_label[1 << 16];
  __u8 flags_by_class[kMaxClassCount];
  /// By lease state, source class and destination class.
  PairDecisions decisions[kLeaseStateCount][kMaxClassCount][kMaxClassCount];
};

/// Per CPU and second: the dropped packets that the router gets as samples, and the bare packets
/// that it inspects only because of a `Feature`.
constexpr __u64 kMaxSampleRate = 1000;
constexpr __u64 kMaxInspectionRate = 10'000;

/// The bits in which the first bytes of all tagged datagrams agree, and their value.
constexpr __u8 kTagTypeMask = 0xfc;
constexpr __u8 kTagType = 0x20;

/// A router that cannot map the table must not leave that of its predecessor in force. It writes an
/// IPv4 header with the total length 0 to a device, which resets the generation and the deadlines.
constexpr __u32 kResetPacketSize = 20;
constexpr __u32 kResetPacketStart = 0x4500'0000;

constexpr __u32 kMaxDropReasonCount = 64;
/// Higher CPU numbers share the counters of lower ones.
constexpr __u32 kMaxCpuCount = 256;

struct DropCounts {
  __u64 packet_count;
  __u64 byte_count;
};

/// A dropped packet, for the router's flow export.
struct alignas(64) KernelSample {
  /// The sample's index plus 1, and 0 while a program writes the other fields.
  __u64 sequence_number;
  __u32 size;
  __u32 link_index;
  __u8 reason;
  __u8 header_size;
  __u8 header[80];
};
constexpr __u32 kDropSampleCount = 4096;

struct SharedTable {
  /// Its lowest bit selects the bank and the directories. It is 0 until a router has published.
  /// The router writes only memory that the current generation does not use, and then increments
  /// it. A reader therefore discards its result if the value has changed meanwhile.
  __u64 generation;
  /// In nanoseconds of CLOCK_BOOTTIME: the ends of `kLeased` and of `kUnleased`.
  __u64 lease_deadline_ns;
  __u64 process_deadline_ns;
  /// Until then, every other router of the member is known to validate what it forwards.
  __u64 sibling_deadline_ns;

  /// For the next router process: the state from which the current generation is derived.
  struct Source {
    __u8 alliance_id[16];
    __u64 incarnation;
    __u64 revision;
    /// The lease has conditions that only the writing process knows.
    bool has_missed_ranges;
  };
  alignas(64) Source source;

  /// The programs write these. They omit the samples that the router gets and counts itself.
  alignas(64) DropCounts drop_counts[kMaxCpuCount][kMaxDropReasonCount];
  /// The programs sample one in this many of those drops, or none if it is 0.
  __u32 sampling_interval;
  /// A ring that the programs overwrite, and the number of samples that they have started.
  alignas(64) __u64 drop_sample_count;
  KernelSample drop_samples[kDropSampleCount];

  Bank banks[2];
  LabelMap<__u32, 1 << 14> ipv4;
  /// By the upper 64 bits.
  LabelMap<__u64, 1 << 14> ipv6;
  LabelMap<WideKey, 1 << 10> divided;
};

}  // namespace zanmere::bpf
