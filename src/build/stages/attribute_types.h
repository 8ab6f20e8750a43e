// The types that the attributes of an input have apart from their values.
#pragma once

#include <cstddef>
#include <map>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/build_task.pb.h"
#include "index/attributes/attribute_tuple.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// By attribute name.
using AttributeTypes = std::map<std::string, KeyType>;

// Empty if there is no served version, or if it has expired.
absl::StatusOr<AttributeTypes> ReadServedAttributeTypes(const pb::BuildSpec& spec,
                                                        ObjectStore& store);

// See BuildLayout.default_attribute_types. kNull if there is none.
KeyType GetDefaultAttributeType(const pb::BuildLayout& layout, size_t column);

}  // namespace flashvec
