#include "build/stages/check_schema.h"

#include <string>

#include "build/stages/attributes.h"
#include "catalog/version_schema.h"
#include "util/status_macros.h"

namespace flashvec {

v1::VersionSummary DescribeRequestedSchema(const pb::BuildSpec& spec) {
  v1::VersionSummary schema;
  schema.set_metric(spec.metric());
  DescribePromise(spec.promise(), schema);
  for (const std::string& name : spec.input_options().attribute_columns()) {
    schema.add_attributes()->set_name(name);
  }
  return schema;
}

absl::Status CheckScannedSchema(const TaskContext& context, const pb::VersionManifest& served) {
  v1::VersionSummary served_schema;
  DescribeSchema(served, served_schema);
  // The comparison of the embedding spaces has covered the dimension.
  v1::VersionSummary schema = DescribeRequestedSchema(context.spec());
  ASSIGN_OR_RETURN(const AttributeColumns columns,
                   AttributeCollector(context.spec()).BuildColumns(context, /*sample=*/{}));
  DescribeAttributes(columns, schema);
  schema.set_has_signed_ids(context.input().has_signed_ids());
  schema.set_has_explicit_ids(context.layout().id_bucket_count() > 0);
  return CheckSchemaCompatibility(served.version(), served_schema, schema);
}

}  // namespace flashvec
