#include "build/stages/attribute_types.h"

#include "build/space/space_change.h"
#include "index/attributes/attribute_dictionary.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<AttributeTypes> ReadServedAttributeTypes(const pb::BuildSpec& spec,
                                                        ObjectStore& store) {
  AttributeTypes types;
  if (!spec.has_served_manifest() || spec.input_options().attribute_columns().empty()) return types;
  const auto manifest = ReadManifest(store, spec.served_manifest());
  if (IsMissingOrDamaged(manifest.status())) return types;
  RETURN_IF_ERROR(manifest.status());
  for (const pb::AttributeColumn& column : manifest->codec().attributes()) {
    types[column.name()] = GetColumnType(column);
  }
  return types;
}

KeyType GetDefaultAttributeType(const pb::BuildLayout& layout, size_t column) {
  const std::string& types = layout.default_attribute_types();
  return column < types.size() ? static_cast<KeyType>(types[column]) : KeyType::kNull;
}

}  // namespace flashvec
