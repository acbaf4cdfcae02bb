#include "registry/services/report_service.h"

#include "base/error.h"
#include "base/search.h"

namespace zanmere {

/// Bounds the log entries that one child causes. An excess report is delayed, not dropped.
constexpr RateLimit kReportRate{.burst_count = 1024, .interval = std::chrono::milliseconds(20)};

void ReportService::handle_report(const PublicKey& client_key, SignedReport report) {
  const Participant* child = context_.ledger.state.find_child(client_key);
  if (child == nullptr) throw InputError("only a child registry may report");
  validate_chain(report.successions, {});
  context_.versions.child_versions[client_key] = report.active_version;
  // A child with a lower version cannot apply a grant, so it does not attach. If it still has an
  // earlier grant, its members rely on that protected set, so new address space must wait for it.
  if (report.active_version < context_.ledger.state.active_version &&
      report.report.settled_grant == Version{})
    return;
  reports_[client_key] = std::move(report);
  due_children_.insert(child->id);
}

void ReportService::handle_succession(const PublicKey& client_key,
                                      const StateCertificate& certificate, BootTime now) {
  const Ledger& ledger = context_.ledger;
  const auto border = ledger.state.find_router(client_key);
  if (!context_.is_leader || !border) return;
  const ChildSuccessionProposal proposal{border->participant->id, {certificate}};
  if (certificate.version > get_or_default(ledger.children, proposal.child).child_version &&
      verify_proposal(ledger, proposal) && limiter_.take_token(proposal.child, kReportRate, now))
    context_.propose_command(proposal);
}

BootTime ReportService::poll(BootTime now) {
  if (!context_.is_leader) due_children_.clear();
  if (due_children_.empty()) return BootTime::max();
  std::erase_if(reports_, [&](const auto& entry) { return !context_.find_role(entry.first); });
  std::erase_if(due_children_, [&](ParticipantId identifier) {
    const Participant* child = context_.ledger.state.find_participant(identifier);
    return child == nullptr || propose_report(*child, now);
  });
  return due_children_.empty() ? BootTime::max() : now + kReportRate.interval;
}

std::vector<ReportProposal> ReportService::list_agreements(const Participant& child) const {
  std::vector<ReportProposal> proposals;
  std::vector<ReportSignature> signatures;
  for (const PublicKey& key : child.replica_keys) {
    const auto entry = reports_.find(key);
    if (entry == reports_.end()) continue;
    const ChildReport& report = entry->second.report;
    const ReportSignature signature{report.child_version, {key, entry->second.signature}};
    for (const ReportSignature& other : signatures) {
      if (!have_same_contents(report, reports_.at(other.signature.signer).report)) continue;
      proposals.push_back({{child.id, report}, {signature, other}});
      proposals.back().command.report.child_version =
          std::min(signature.child_version, other.child_version);
    }
    signatures.push_back(signature);
  }
  std::ranges::sort(proposals, std::greater{}, [](const ReportProposal& proposal) {
    return proposal.command.report.child_version;
  });
  return proposals;
}

bool ReportService::propose_report(const Participant& child, BootTime now) {
  for (const ReportProposal& proposal : list_agreements(child)) {
    // Most reports are repetitions, whose signatures need no verification.
    const auto accepted = accept_report(context_.ledger, proposal.command);
    if (!accepted || !verify_proposal(context_.ledger, proposal)) continue;
    if (!take_token(child, accepted->report, now)) return false;
    context_.propose_command(proposal);
    return true;
  }
  return propose_succession(child, now);
}

bool ReportService::propose_succession(const Participant& child, BootTime now) {
  for (const PublicKey& key : child.replica_keys) {
    const auto entry = reports_.find(key);
    if (entry == reports_.end() || entry->second.report.replica_keys == child.replica_keys)
      continue;
    const ChildSuccessionProposal proposal{child.id, entry->second.successions};
    if (!verify_proposal(context_.ledger, proposal)) continue;
    if (!limiter_.take_token(child.id, kReportRate, now)) return false;
    context_.propose_command(proposal);
    break;
  }
  return true;
}

bool ReportService::take_token(const Participant& child, const ChildReport& accepted,
                               BootTime now) {
  // The first report of each grant's settlement is exempt: this registry sets the rate of grants.
  const Revision grant = accepted.settled_grant.revision;
  if (grant <= exempted_grants_[child.id] || grant > child.grant_revision ||
      accepted.replica_keys != child.replica_keys ||
      accepted.exclusions != child.reported_exclusions)
    return limiter_.take_token(child.id, kReportRate, now);
  exempted_grants_[child.id] = grant;
  return true;
}

}  // namespace zanmere
