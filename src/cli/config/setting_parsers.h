// Parsers that check one TOML value and store it in an options field, which must outlive them.
// Their errors say what was expected and never repeat a string, which may be a credential.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include <absl/status/status.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include "rpc/address.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {

// `directory` is the base of relative paths.
using SettingParser =
    std::function<absl::Status(const toml::node& value, const std::filesystem::path& directory)>;

inline SettingParser BindBool(bool& field) {
  return [&field](const toml::node& value, const auto&) {
    if (!value.is_boolean()) return absl::InvalidArgumentError("expected true or false");
    field = value.ref<bool>();
    return absl::OkStatus();
  };
}

inline SettingParser BindString(std::string& field) {
  return [&field](const toml::node& value, const auto&) {
    if (!value.is_string()) return absl::InvalidArgumentError("expected a string");
    field = value.ref<std::string>();
    return absl::OkStatus();
  };
}

inline SettingParser BindAddress(std::string& field) {
  return [&field](const toml::node& value, const auto& directory) {
    RETURN_IF_ERROR(BindString(field)(value, directory));
    return ParseHostPort(field).ok() ? absl::OkStatus()
                                     : absl::InvalidArgumentError("expected \"host:port\"");
  };
}

// Leaves a URI and the empty string as they are. `Path` is a string or a path.
template <typename Path>
SettingParser BindPath(Path& field) {
  return [&field](const toml::node& value, const std::filesystem::path& directory) {
    std::string path;
    RETURN_IF_ERROR(BindString(path)(value, directory));
    const bool is_local = !path.empty() && path.find("://") == std::string::npos;
    field = is_local ? (directory / path).lexically_normal().string() : path;
    return absl::OkStatus();
  };
}

// Stores the value multiplied by `unit`.
template <typename Integer>
SettingParser BindInteger(Integer& field, int64_t min, int64_t max, int64_t unit = 1) {
  return [&field, min, max, unit](const toml::node& value, const auto&) {
    if (!value.is_integer() || value.ref<int64_t>() < min || value.ref<int64_t>() > max) {
      return absl::InvalidArgumentError(
          absl::StrCat("expected an integer from ", min, " to ", max));
    }
    field = Integer(value.ref<int64_t>() * unit);
    return absl::OkStatus();
  };
}

template <typename Integer>
SettingParser BindMebibytes(Integer& field, int64_t min = 0) {
  return BindInteger(field, min, int64_t{1} << 30, int64_t{1} << 20);
}

// Stores the value multiplied by `unit`.
inline SettingParser BindNumber(double& field, double min, double max, double unit = 1) {
  return [&field, min, max, unit](const toml::node& value, const auto&) {
    const double number = value.value_or(std::numeric_limits<double>::quiet_NaN());
    if (!value.is_number() || !(number >= min && number <= max)) {
      return absl::InvalidArgumentError(absl::StrCat("expected a number from ", min, " to ", max));
    }
    field = number * unit;
    return absl::OkStatus();
  };
}

inline SettingParser BindSeconds(std::chrono::nanoseconds& field, double min = 0.001) {
  return [&field, min](const toml::node& value, const auto& directory) {
    double nanoseconds = 0;
    RETURN_IF_ERROR(BindNumber(nanoseconds, min, 1e8, 1e9)(value, directory));
    field = std::chrono::nanoseconds(static_cast<int64_t>(nanoseconds));
    return absl::OkStatus();
  };
}

template <typename Value>
SettingParser BindChoice(Value& field, std::vector<std::pair<std::string, Value>> choices) {
  return [&field, choices = std::move(choices)](const toml::node& value, const auto&) {
    std::vector<std::string_view> names;
    for (const auto& [name, choice] : choices) {
      if (value.value_or(std::string()) == name) {
        field = choice;
        return absl::OkStatus();
      }
      names.push_back(name);
    }
    return absl::InvalidArgumentError("expected one of " + absl::StrJoin(names, ", "));
  };
}

// `bind_element` returns the parser of one element.
template <typename Element, typename Binder>
SettingParser BindArray(std::vector<Element>& field, Binder bind_element) {
  return [&field, bind_element](const toml::node& value, const auto& directory) {
    if (!value.is_array()) return absl::InvalidArgumentError("expected an array");
    field.clear();
    for (const toml::node& element : *value.as_array()) {
      const std::string context = absl::StrCat("element ", field.size());
      RETURN_IF_ERROR(AddContext(bind_element(field.emplace_back())(element, directory), context));
    }
    return absl::OkStatus();
  };
}

}  // namespace flashvec
