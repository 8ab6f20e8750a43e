#include "build/task/blob_directory.h"

#include <algorithm>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// 40 KB to 140 KB, depending on the number of producers.
constexpr size_t kKeysPerPage = 1024;

absl::Status MakeKeyError(size_t key) {
  return absl::FailedPreconditionError(
      absl::StrCat("the task outputs have no unique blob with key ", key));
}

}  // namespace

absl::StatusOr<EncodedBlobDirectory> EncodeBlobDirectory(BlobSpan blobs, const BlobReader& reader) {
  EncodedBlobDirectory encoded;
  const auto append_message = [&](const google::protobuf::MessageLite& message) {
    const size_t offset = encoded.bytes.size();
    CHECK(message.AppendToString(&encoded.bytes));
    return MakeObjectRef("", offset, std::string_view(encoded.bytes).substr(offset));
  };
  pb::BlobDirectory directory;
  for (size_t first_key = 0; first_key < blobs.size(); first_key += kKeysPerPage) {
    pb::BlobList page;
    for (size_t key = first_key; key < std::min(first_key + kKeysPerPage, blobs.size()); ++key) {
      if (blobs[key].key() != key) return MakeKeyError(key);
      *page.add_blobs() = blobs[key];
    }
    *page.mutable_producers() = reader.ListProducers(page.blobs());
    *directory.add_pages() = append_message(page);
  }
  encoded.ref = append_message(directory);
  return encoded;
}

absl::StatusOr<pb::Blob> BlobDirectoryReader::FindBlob(uint32_t key, BlobReader& reader) {
  if (directory_.pages().empty()) RETURN_IF_ERROR(ReadMessage(store_, ref_, directory_));
  const int page_index = static_cast<int>(key / kKeysPerPage);
  if (page_index >= directory_.pages_size()) return MakeKeyError(key);
  if (!pages_.contains(page_index)) {
    pb::ObjectRef page_ref = directory_.pages(page_index);
    page_ref.set_key(ref_.key());
    pb::BlobList page;
    RETURN_IF_ERROR(ReadMessage(store_, page_ref, page));
    for (const pb::TaskResult& producer : page.producers()) reader.AddProducer(producer);
    pages_[page_index].mutable_blobs()->Swap(page.mutable_blobs());
  }
  const pb::BlobList& page = pages_[page_index];
  const int blob_index = static_cast<int>(key % kKeysPerPage);
  if (blob_index >= page.blobs_size()) return MakeKeyError(key);
  return page.blobs(blob_index);
}

}  // namespace flashvec
