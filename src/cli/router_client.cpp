#include "cli/router_client.h"

#include "platform/http_client.h"
#include "router/diagnosis.h"
#include "router/router_config.h"

namespace zanmere {

std::string query_router(const std::string& config_file, std::string_view target) {
  constexpr std::chrono::seconds kRouterTimeout{10};
  const Path socket = get_diagnosis_socket(read_router_config(config_file).node.data_directory);
  auto response =
      std::move(fetch_responses({{socket, std::string(target)}}, kRouterTimeout).front());
  if (!response) {
    throw InputError("{}: no answer; the router must be running, and you must be its user or root",
                     socket.string());
  }
  if (response->status != HttpStatus::kOk) throw InputError("{}", response->body);
  return std::move(response->body);
}

void add_config_option(CLI::App& command, std::string& config_file) {
  command.add_option("CONFIG", config_file, "The running router's configuration")
      ->envname("ZANMERE_CONFIG")
      ->required();
}

}  // namespace zanmere
