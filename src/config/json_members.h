#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <string_view>

namespace zanmere {

/// Receives the members of a JSON object. A value is valid only during the call.
struct JsonMemberVisitor {
  /// For a member whose value is no array.
  std::function<void(std::string_view key, const boost::json::value& value)> visit_member;
  /// For one whose value is an array, before its elements.
  std::function<void(std::string_view key)> visit_array;
  std::function<void(std::string_view key, const boost::json::value& element)> visit_element;
};

/// Parses the JSON object that starts at `offset` of `text`, and moves `offset` past it and any
/// white space. Only one member or element is in memory at a time. Throws `InputError`, also for
/// one of `visitor`, and leaves `offset` at the error.
void visit_json_members(std::string_view text, std::size_t& offset,
                        const JsonMemberVisitor& visitor);

}  // namespace zanmere
