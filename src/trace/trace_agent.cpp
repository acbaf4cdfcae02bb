#include "trace/trace_agent.h"

#include "base/error.h"
#include "net/ip_packet.h"
#include "net/packet_fields.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// Each request makes the routers probe their next hops, so a later one avoids a failed border.
constexpr std::size_t kMaxAttemptCount = 10;
constexpr Duration kAttemptInterval = 300ms;
/// Covers a round trip, and so the wait after the last attempt.
constexpr Duration kReplyTimeout = 1s;
constexpr Duration kReturnPathDuration = kMaxAttemptCount * kAttemptInterval;
constexpr Duration kResultDuration = 60s;
constexpr std::size_t kMaxTraceCount = 64;
/// Also the limit on the replies that one request can cause.
constexpr std::size_t kMaxHopCount = 32;
/// Half of what a border accepts from a member, which can have several routers.
constexpr int kRequestRate = get_traits(SignalKind::kTraceRequest).member_rate / 2;
constexpr RateLimit kRequestLimit{kRequestRate, Duration(1s) / kRequestRate};

constexpr std::string_view kTagVerdict = "tag";

/// Returns the lane that the first router gives to the packets of `flow`.
std::uint8_t compute_lane(const FlowFields& flow) {
  Bytes packet = make_empty_packet(flow.source.address, flow.destination.address);
  const std::size_t header_size = packet.size();
  packet[header_size == kIpv4HeaderSize ? 9 : 6] = flow.protocol;
  packet.resize(header_size + kUdpHeaderSize);
  boost::endian::store_big_u16(&packet[header_size], flow.source.port);
  boost::endian::store_big_u16(&packet[header_size + 2], flow.destination.port);
  return Stamp::make_stamp(0, hash_flow(packet), 0).get_lane();
}

FlowFields get_flow(const Signal& signal, const TraceRequest& request) {
  return {{signal.source, request.source_port},
          {signal.destination, request.destination_port},
          request.protocol};
}

bool is_filtered(const SignalContext& context, const FlowFields& flow) {
  const FilterTable* filters = context.snapshot.filters.get();
  return filters != nullptr &&
         FilterTable::find_match(filters->find_candidates(flow.destination.address), flow,
                                 context.now.boot) != nullptr;
}

bool reaches_inside(const ForwardingSnapshot& snapshot, const Address& destination) {
  const InsideRoutes& routes = snapshot.inside_routes;
  return snapshot.can_deliver && !routes.is_missing[static_cast<std::size_t>(destination.family)] &&
         !(routes.unrouted_addresses && routes.unrouted_addresses->contains(destination));
}

const Peer* find_ready_sibling(const ForwardingTable& table) {
  const auto sibling = std::ranges::find_if(table.get_peers(), [](const Peer& peer) {
    return peer.is_sibling() && peer.state->reachability == Reachability::kReady;
  });
  return sibling != table.get_peers().end() ? &*sibling : nullptr;
}

bool is_complete(const TracePath& path) { return path.back().report.verdict != kTagVerdict; }

}  // namespace

TraceAgent::TraceAgent(SignalRouter& router, const Secret& secret) : secret_(secret) {
  router.add_handler(*this, {SignalKind::kTraceRequest, SignalKind::kTraceReply});
}

TraceLabel TraceAgent::generate_label() {
  Bytes input(secret_.begin(), secret_.end());
  input.resize(secret_.size() + sizeof label_count_);
  boost::endian::store_big_u64(&input[secret_.size()], ++label_count_);
  return boost::endian::load_big_u64(compute_digest(input).data());
}

HopReport TraceAgent::make_report(const SignalContext& context, Verdict verdict) const {
  constexpr std::array<std::string_view, 4> kVerdicts{"drop", kTagVerdict, "deliver", "upstream"};
  HopReport report{.verdict = std::string(kVerdicts[static_cast<std::size_t>(verdict.action)]),
                   .contact = contact_,
                   .is_border = context.snapshot.table->is_border(),
                   .is_ready = context.snapshot.get_unready_reason(context.now).empty()};
  if (verdict.action == Action::kDrop)
    report.reason = kDropLabels[static_cast<std::size_t>(verdict.drop_reason)];
  return report;
}

void TraceAgent::send_reply(const SignalContext& context, const Peer& sender, TraceLabel label,
                            Verdict verdict) const {
  TraceReply reply{label, 0, make_report(context, verdict)};
  reply.report.is_relay = sender.is_sibling();
  context.router.send_to_peer(context, sender,
                              {SignalKind::kTraceReply, encode_trace_reply(reply)});
}

void TraceAgent::replace_label(const SignalContext& context, const Peer& sender, Signal& signal) {
  TraceRequest request = decode_trace_request(signal.body);
  const TraceLabel label = generate_label();
  return_paths_[label] = {{sender.side, sender.link.peer_id}, std::exchange(request.label, label)};
  return_path_ends_.emplace_back(context.now.boot + kReturnPathDuration, label);
  signal.body = encode_trace_request(request);
}

bool TraceAgent::accept_transit(const SignalContext& context, const Peer& sender, Signal& signal) {
  const TraceRequest request = decode_trace_request(signal.body);
  if (is_filtered(context, get_flow(signal, request))) {
    send_reply(context, sender, request.label, DropReason::kFiltered);
    return false;
  }
  send_reply(context, sender, request.label, Action::kTag);
  replace_label(context, sender, signal);
  return true;
}

void TraceAgent::handle_drop(const SignalContext& context, const Peer& sender, const Signal& signal,
                             DropReason reason) {
  send_reply(context, sender, decode_trace_request(signal.body).label, reason);
}

void TraceAgent::handle_signal(const SignalContext& context, const Peer& sender,
                               const Signal& signal) {
  signal.kind == SignalKind::kTraceRequest ? handle_request(context, sender, signal)
                                           : handle_reply(context, decode_trace_reply(signal.body));
}

void TraceAgent::handle_request(const SignalContext& context, const Peer& sender,
                                const Signal& signal) {
  const TraceRequest request = decode_trace_request(signal.body);
  if (is_filtered(context, get_flow(signal, request)))
    return send_reply(context, sender, request.label, DropReason::kFiltered);
  if (reaches_inside(context.snapshot, signal.destination))
    return send_reply(context, sender, request.label, Action::kDeliver);
  const Peer* sibling = sender.is_sibling() ? nullptr : find_ready_sibling(*context.snapshot.table);
  if (sibling == nullptr) return send_reply(context, sender, request.label, DropReason::kNoRoute);
  send_reply(context, sender, request.label, Action::kTag);
  Signal delegated = signal;
  replace_label(context, sender, delegated);
  context.router.send_to_peer(context, *sibling, delegated);
}

void TraceAgent::handle_reply(const SignalContext& context, TraceReply reply) {
  if (reply.hop_count >= kMaxHopCount)
    throw InputError("a trace reply has passed too many routers");
  ++reply.hop_count;
  if (const auto position = return_paths_.find(reply.label); position != return_paths_.end()) {
    auto& [previous_hop, previous_label, reply_count] = position->second;
    const Peer* peer = context.snapshot.table->find_peer(previous_hop.first, previous_hop.second);
    if (peer == nullptr || reply_count == kMaxHopCount) return;
    ++reply_count;
    reply.label = previous_label;
    return context.router.send_to_peer(context, *peer,
                                       {SignalKind::kTraceReply, encode_trace_reply(reply)});
  }
  for (auto& [number, trace] : traces_) {
    const auto attempt = std::ranges::find(trace.attempts, reply.label, &Attempt::label);
    if (attempt == trace.attempts.end()) continue;
    attempt->hops.insert({reply.hop_count, {reply.report, context.now.boot - attempt->send_time}});
    if (TracePath path = attempt->get_path(); is_complete(path))
      finish_trace(trace, std::move(path), context.now.boot);
  }
}

TracePath TraceAgent::Attempt::get_path() const {
  TracePath path;
  for (const auto& [position, hop] : hops) {
    if (position != path.size() || (!path.empty() && is_complete(path))) break;
    path.push_back(hop);
  }
  // A sibling that gets no further shows only the fault that has made its border relay the request.
  if (path.size() > 1 && path.back().report.is_relay && !is_complete(path)) path.pop_back();
  return path;
}

std::uint64_t TraceAgent::start_trace(const SignalContext& context, const FlowFields& flow) {
  const ForwardingTable& table = *context.snapshot.table;
  if (table.is_border()) throw InputError("only a member's router can start a trace");
  if (flow.source.address.family != flow.destination.address.family)
    throw InputError("the source and the destination differ in their address family");
  for (const auto& [side, state] : table.get_states()) {
    if (state->state.active_version < kTraceVersion) {
      throw InputError("a trace needs active version {}, and not {}", kTraceVersion,
                       state->state.active_version);
    }
  }
  if (traces_.size() >= kMaxTraceCount)
    throw InputError("the router has reached the limit of {} traces at once", kMaxTraceCount);
  const std::uint64_t number = ++label_count_;
  traces_[number] = {.flow = flow};
  return number;
}

std::optional<TracePath> TraceAgent::take_path(std::uint64_t number) {
  const auto position = traces_.find(number);
  if (position == traces_.end()) throw InputError("the router has no trace {}", number);
  if (!position->second.result) return std::nullopt;
  return std::move(traces_.extract(position).mapped().result);
}

void TraceAgent::start_attempt(const SignalContext& context, Trace& trace) {
  const auto& [source, destination, protocol] = trace.flow;
  const TraceRequest request{generate_label(), protocol, source.port, destination.port};
  const Signal signal{.kind = SignalKind::kTraceRequest,
                      .body = encode_trace_request(request),
                      .source = source.address,
                      .destination = destination.address,
                      .lane = compute_lane(trace.flow)};
  Verdict verdict = SignalRouter::classify_own_signal(context, signal);
  if (verdict.action == Action::kTag) {
    verdict = is_filtered(context, trace.flow) ? DropReason::kFiltered
                                               : context.router.send_routed_signal(context, signal);
  }
  const BootTime now = context.now.boot;
  trace.attempts.push_back({request.label, now, {{0, {make_report(context, verdict)}}}});
  trace.deadline =
      now + (trace.attempts.size() < kMaxAttemptCount ? kAttemptInterval : kReplyTimeout);
  if (verdict.action != Action::kTag) finish_trace(trace, trace.attempts.back().get_path(), now);
}

void TraceAgent::finish_trace(Trace& trace, TracePath path, BootTime now) {
  trace = {.deadline = now + kResultDuration, .result = std::move(path)};
}

BootTime TraceAgent::poll(const SignalContext& context) {
  const BootTime now = context.now.boot;
  for (; !return_path_ends_.empty() && return_path_ends_.front().first <= now;
       return_path_ends_.pop_front())
    return_paths_.erase(return_path_ends_.front().second);
  std::erase_if(traces_, [&](const auto& element) {
    return element.second.result && element.second.deadline <= now;
  });
  BootTime deadline = return_path_ends_.empty() ? BootTime::max() : return_path_ends_.back().first;
  for (auto& [number, trace] : traces_) {
    if (trace.deadline <= now && trace.attempts.size() == kMaxAttemptCount) {
      TracePath longest;
      for (const Attempt& attempt : trace.attempts) {
        if (TracePath path = attempt.get_path(); path.size() >= longest.size()) longest = path;
      }
      finish_trace(trace, std::move(longest), now);
    } else if (trace.deadline <= now && kRequestLimit.take_token(refill_time_, now)) {
      start_attempt(context, trace);
    }
    deadline =
        std::min(deadline, trace.deadline > now ? trace.deadline : now + kRequestLimit.interval);
  }
  return deadline;
}

}  // namespace zanmere
