#include "alliance/change.h"

#include <fmt/core.h>

namespace zanmere {
namespace {

/// Joins the descriptions of the first few elements, and counts the others.
template <typename Element, typename Describe>
std::string summarize_list(const std::vector<Element>& elements, std::string_view separator,
                           Describe describe) {
  constexpr std::size_t kMaxListedCount = 4;
  std::string text;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if (index == kMaxListedCount)
      return fmt::format("{} (+{} more)", text, elements.size() - index);
    if (index > 0) text += separator;
    text += describe(elements[index]);
  }
  return text;
}

std::string describe_prefixes(const std::vector<Prefix>& prefixes) {
  return summarize_list(prefixes, "", [](const Prefix& prefix) { return " " + to_string(prefix); });
}

std::string describe_options(const AdditionOptions& options) {
  return options.is_trial ? " --trial" : "";
}

struct Describer {
  std::string operator()(const AddParticipant& change) const {
    return "member add " + change.name + describe_prefixes(change.prefixes) +
           describe_options(change.options);
  }
  std::string operator()(const RemoveParticipant& change) const {
    return (change.has_left ? "member leave " : "member remove ") + change.name;
  }
  std::string operator()(const StartDeparture& change) const {
    return "member leave " + change.name;
  }
  std::string operator()(const UpdatePrefixes& change) const {
    constexpr std::array kVerbs{
        "add",      "remove",       "exclude", "include", "share", "unshare", "transfer --prepare",
        "transfer", "pass natively"};
    return fmt::format("prefix {} {}{}", kVerbs.at(static_cast<std::size_t>(change.action)),
                       change.participant, describe_prefixes(change.prefixes)) +
           describe_options(change.options) + (change.is_import ? " (import)" : "");
  }
  std::string operator()(const SetStage& change) const {
    constexpr std::array kVerbs{"stop tagging", "prefix relax", "prefix enforce"};
    return kVerbs.at(static_cast<std::size_t>(change.stage)) +
           (change.participant ? " " + *change.participant : "") +
           describe_prefixes(change.prefixes);
  }
  std::string operator()(const ReleasePrefix& change) const {
    return "prefix release " + to_string(change.prefix);
  }
  std::string operator()(const RotateSeed& change) const {
    return "seed rotate " + change.participant.value_or("--all");
  }
  std::string operator()(const AddRouter& change) const {
    return fmt::format("router add {} {}", change.participant, change.router.name);
  }
  std::string operator()(const RevokeRouter& change) const {
    return (change.forgets_router ? "router forget " : "router revoke ") + change.name;
  }
  std::string operator()(const UpdateRouter& change) const {
    std::string text = "router update " + change.name;
    if (change.exchange_key) text += " exchange_key=" + format_hex(*change.exchange_key);
    if (change.outside) text += " outside=" + to_string(*change.outside);
    if (change.control) text += " control=" + to_string(*change.control);
    if (change.is_drained) text += fmt::format(" drained={}", *change.is_drained);
    return text;
  }
  std::string operator()(const DeclareWitness& change) const {
    return fmt::format("witness {} switched {}", change.name,
                       change.is_switched_off ? "off" : "on");
  }
  std::string operator()(const AddAdministrator& change) const {
    return "admin add " + change.administrator.name;
  }
  std::string operator()(const RevokeAdministrator& change) const {
    return "admin revoke " + change.name;
  }
  std::string operator()(const ReplaceReplica& change) const {
    return fmt::format("replica replace {} {}", change.slot, to_string(change.address.endpoint));
  }
  std::string operator()(const AttachParent& change) const {
    return "alliance attach " + format_hex(change.parent.id);
  }
  std::string operator()(const DetachParent& /*change*/) const { return "alliance detach"; }
  std::string operator()(const UpdateChild& change) const { return "member update " + change.name; }
  std::string operator()(const SetRecoveryKey& change) const {
    return "registry recovery-key " + (change.key ? format_hex(*change.key) : "--remove");
  }
  std::string operator()(const ActivateVersion& change) const {
    return fmt::format("alliance activate {}", change.version);
  }
};

}  // namespace

std::vector<PrefixUpdateView> list_prefix_updates(const std::vector<Change>& changes) {
  std::vector<PrefixUpdateView> views;
  for (const Change& change : changes) {
    if (const auto* added = std::get_if<AddParticipant>(&change))
      views.push_back({added->name, PrefixAction::kAdd, added->prefixes, added->options});
    if (const auto* update = std::get_if<UpdatePrefixes>(&change))
      views.push_back({update->participant, update->action, update->prefixes, update->options});
  }
  return views;
}

std::array<Change, 2> list_departure_steps(const std::string& member) {
  return {SetStage{member, {}, Stage::kAnnounced},
          RemoveParticipant{.name = member, .has_left = true}};
}

std::string describe_changes(const std::vector<Change>& changes) {
  return summarize_list(changes, "; ",
                        [](const Change& change) { return std::visit(Describer{}, change); });
}

}  // namespace zanmere
