#include "build/audit/row_changes.h"

#include <absl/strings/str_cat.h>

#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {

absl::Status ChangeWriter::AddWrite(const ProjectedWrite& write) {
  if (write.ids.empty()) return absl::OkStatus();
  pb::RowChanges& changes = *sample_.add_changes();
  changes.set_revision(write.revision);
  changes.mutable_ids()->Assign(write.ids.begin(), write.ids.end());
  changes.set_removes_rows(write.kind != pb::WRITE_KIND_UPDATE);
  if (!changes.removes_rows()) {
    changes.mutable_columns()->Assign(write.columns.begin(), write.columns.end());
    changes.set_tuples(write.tuples);
  }
  batch_bytes_ += changes.ByteSizeLong();
  if (batch_bytes_ < kBatchBytes) return absl::OkStatus();

  batch_bytes_ = 0;
  pb::RowChangeBatch batch;
  batch.mutable_changes()->Swap(sample_.mutable_changes());
  const std::string key = absl::StrCat(key_prefix_, sample_.change_objects_size());
  ASSIGN_OR_RETURN(*sample_.add_change_objects(),
                   WriteObject(store_, key, batch.SerializeAsString()));
  return absl::OkStatus();
}

absl::Status ReadChanges(ObjectStore& store, const pb::AnswerSample& sample,
                         absl::FunctionRef<absl::Status(const pb::RowChanges&)> consume) {
  for (const pb::ObjectRef& ref : sample.change_objects()) {
    pb::RowChangeBatch batch;
    RETURN_IF_ERROR(ReadMessage(store, ref, batch));
    for (const pb::RowChanges& changes : batch.changes()) RETURN_IF_ERROR(consume(changes));
  }
  for (const pb::RowChanges& changes : sample.changes()) RETURN_IF_ERROR(consume(changes));
  return absl::OkStatus();
}

}  // namespace flashvec
