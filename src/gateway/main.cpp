#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/split.hpp>

#include "gateway/commands.h"
#include "gateway/watcher.h"

namespace {

constexpr int kUsageErrorStatus = 2;

constexpr const char* kDescription =
    R"(Validates everything that this host forwards. BPF programs on its links pass the traffic of
non-members, and give the rest to a member router through the TUN devices zm-inside and
zm-upstream. A watcher process stays behind and repairs the configuration. Run it as root. Running
it again adds to the links.
)";

std::set<std::string> split_links(const std::string& list) {
  std::set<std::string> links;
  return boost::split(links, list, [](char character) { return character == ','; });
}

}  // namespace

int main(int argc, char** argv) {
  using namespace zanmere::gateway;
  CLI::App app(kDescription, "zanmere-gateway");
  std::string inside_links;
  std::string upstream_links;
  std::string interior_links;
  std::optional<std::string> user;
  std::string link;
  auto* add = app.add_option("INSIDE_LINKS", inside_links,
                             "Links to the member's network, separated by commas");
  add->needs(app.add_option("UPSTREAM_LINKS", upstream_links,
                            "Links to other networks, separated by commas"));
  app.add_option("USER", user, "The router's user (default: unchanged, at first zanmere)");
  auto* interior = app.add_option("--interior", interior_links,
                                  "Those upstream links that lead into a provider that is a member")
                       ->needs(add);
  auto* customer = app.add_option("--customer", link,
                                  "Add an inside link that may use only the sources routed to it");
  auto* sibling =
      app.add_option("--sibling", link, "Add an inside link to another gateway of this member");
  auto* remove = app.add_option("--remove", link, "Stop forwarding the packets of a link");
  auto* status =
      app.add_flag("--status")->description("Show the links; fail unless traffic can pass");
  auto* undo = app.add_flag("--undo")->description("Restore the host's previous configuration");
  auto* suspend =
      app.add_flag("--suspend")
          ->description("Remove the BPF programs and keep the host closed, before a downgrade");
  auto* watch = app.add_flag("--watch")->description(
      "Block forwarding and run the watcher in the foreground");

  try {
    app.parse(argc, argv);
    const std::array commands{add, customer, sibling, remove, status, undo, suspend, watch};
    if (std::ranges::count_if(commands, &CLI::Option::count) != 1) {
      throw CLI::ValidationError("expected either the links or one option");
    }
    if (geteuid() != 0) throw std::runtime_error("this command needs root");
    // The router's user must be able to enter the runtime directory.
    umask(S_IWGRP | S_IWOTH);
    if (*add) {
      Settings names{split_links(inside_links), split_links(upstream_links)};
      if (*interior) names.interior_links = split_links(interior_links);
      add_links(names, user);
    }
    if (*customer) add_links({.inside_links = {link}, .customer_links = {link}}, user);
    if (*sibling) add_links({.inside_links = {link}, .sibling_links = {link}}, user);
    if (*suspend) suspend_set_up();
    if (*remove) remove_link(link);
    if (*undo) undo_set_up();
    if (*watch) run_watcher();
    return !*status || print_status() ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageErrorStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "zanmere-gateway: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
