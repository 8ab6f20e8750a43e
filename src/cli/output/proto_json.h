// The JSON form of API messages. It differs from protobuf's own mapping where that is awkward in
// scripts: 64-bit integers are numbers, and enum values are short and lowercase.
#pragma once

#include <string>

#include <google/protobuf/descriptor.h>
#include <google/protobuf/generated_enum_reflection.h>
#include <google/protobuf/message.h>
#include <nlohmann/json_fwd.hpp>

namespace flashvec {

// Has every field under its proto name. An absent message or optional field is null. The keys of
// maps must be strings.
nlohmann::ordered_json ConvertToJson(const google::protobuf::Message& message);

// Returns "ready" for NODE_STATE_READY. The first value of `type` must be PREFIX_UNSPECIFIED.
std::string GetEnumName(const google::protobuf::EnumDescriptor& type, int number);

template <typename Enum>
std::string GetEnumName(Enum value) {
  return GetEnumName(*google::protobuf::GetEnumDescriptor<Enum>(), value);
}

}  // namespace flashvec
