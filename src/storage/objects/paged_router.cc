#include "storage/objects/paged_router.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <absl/memory/memory.h>
#include <absl/strings/str_cat.h>

#include "storage/objects/version_files.h"
#include "util/byte_io.h"
#include "util/hash.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// At most about 25 KB at 128 dimensions. Consecutive partitions are close to each other.
constexpr int kPartitionsPerPage = 8;
constexpr size_t kRemoteReadThreadCount = 16;

}  // namespace

PagedRouterWriter::PagedRouterWriter(Metric metric, size_t dimension, uint32_t partition_count)
    : partition_count_(static_cast<int>(partition_count)),
      encoder_(metric, dimension, partition_count),
      page_offset_(encoder_.EncodeHeader().size()) {
  directory_.set_partitions_per_page(kPartitionsPerPage);
}

absl::Status PagedRouterWriter::AddSection(
    std::string_view section, absl::FunctionRef<absl::Status(std::string_view)> append) {
  if (directory_.group_counts().empty()) RETURN_IF_ERROR(append(encoder_.EncodeHeader()));
  ASSIGN_OR_RETURN(const PartitionGroups groups, encoder_.AddSection(section));
  groups.AppendTo(page_);
  directory_.add_group_counts(groups.centroids.size());

  const bool is_last = directory_.group_counts().size() == partition_count_;
  if (is_last || directory_.group_counts().size() % kPartitionsPerPage == 0) {
    *directory_.add_pages() = MakeObjectRef("", page_offset_, page_);
    page_offset_ += page_.size();
    RETURN_IF_ERROR(append(std::exchange(page_, {})));
  }
  if (!is_last) return absl::OkStatus();
  const std::string tree = encoder_.EncodeTree();
  directory_.set_header_and_tree(encoder_.EncodeHeader() + tree);
  return append(tree);
}

absl::StatusOr<pb::RouterDirectory> PagedRouterWriter::Finish() && {
  if (directory_.group_counts().size() == partition_count_) return std::move(directory_);
  return absl::FailedPreconditionError(
      absl::StrCat("the router has ", directory_.group_counts().size(), " sections for ",
                   partition_count_, " partitions"));
}

PagedRouter::PagedRouter(ObjectStore& store, pb::ObjectRef router_ref, size_t cache_bytes)
    : store_(store), router_ref_(std::move(router_ref)), cache_bytes_(cache_bytes) {}

absl::StatusOr<std::unique_ptr<PagedRouter>> PagedRouter::Open(ObjectStore& store,
                                                               const pb::VersionManifest& manifest,
                                                               size_t cache_bytes) {
  auto paged = absl::WrapUnique(new PagedRouter(store, manifest.router(), cache_bytes));
  if (!manifest.has_router_directory() || manifest.router().size() <= cache_bytes / 2) {
    ASSIGN_OR_RETURN(paged->router_, ReadRouter(store, manifest));
    return paged;
  }
  pb::RouterDirectory& directory = paged->directory_;
  RETURN_IF_ERROR(ReadMessage(store, manifest.router_directory(), directory));
  if (int64_t{directory.partitions_per_page()} * directory.pages().size() <
      directory.group_counts().size()) {
    return AddObjectContext(absl::DataLossError("the router directory has too few pages"),
                            manifest.router_directory().key());
  }
  const std::string header_and_tree = std::move(*directory.mutable_header_and_tree());
  paged->router_ = Router::ParseUpperLevels(
      header_and_tree, {directory.group_counts().begin(), directory.group_counts().end()},
      [self = paged.get()](std::span<const uint32_t> partitions,
                           std::vector<const PartitionGroups*>& groups) {
        if (self->status_.ok()) self->status_ = self->LoadGroups(partitions, groups);
        return self->status_.ok();
      });
  RETURN_IF_ERROR(AddObjectContext(paged->router_.status(), manifest.router_directory().key()));
  return paged;
}

absl::Status PagedRouter::LoadGroups(std::span<const uint32_t> partitions,
                                     std::vector<const PartitionGroups*>& groups) {
  if (page_bytes_ > cache_bytes_) {
    pages_.clear();
    page_bytes_ = 0;
  }
  const uint32_t page_size = directory_.partitions_per_page();
  std::vector<uint32_t> missing_pages;
  for (const uint32_t partition : partitions) {
    if (pages_.try_emplace(partition / page_size).second) {
      missing_pages.push_back(partition / page_size);
    }
  }
  std::vector<absl::StatusOr<std::vector<PartitionGroups>>> contents(missing_pages.size());
  RunInParallel(missing_pages.size(), store_.is_remote() ? kRemoteReadThreadCount : 1,
                [&](size_t i) { contents[i] = ReadPage(missing_pages[i]); });
  for (size_t i = 0; i < missing_pages.size(); ++i) {
    ASSIGN_OR_RETURN(pages_.at(missing_pages[i]), std::move(contents[i]));
    page_bytes_ += directory_.pages(static_cast<int>(missing_pages[i])).size();
  }
  groups.clear();
  for (const uint32_t partition : partitions) {
    groups.push_back(&pages_.at(partition / page_size)[partition % page_size]);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<PartitionGroups>> PagedRouter::ReadPage(uint32_t page_index) const {
  const pb::ObjectRef& page = directory_.pages(static_cast<int>(page_index));
  ASSIGN_OR_RETURN(const std::string bytes,
                   ReadRequiredRange(store_, router_ref_.key(),
                                     router_ref_.offset() + page.offset(), page.size()));
  if (HashBytes(bytes) != page.checksum()) {
    return AddObjectContext(absl::DataLossError(absl::StrCat(
                                "checksum mismatch in the router at offset ", page.offset())),
                            router_ref_.key());
  }

  ByteReader reader(bytes);
  const uint32_t page_size = directory_.partitions_per_page();
  std::vector<PartitionGroups> partitions(
      std::min(page_size, router_->partition_count() - page_index * page_size));
  for (PartitionGroups& groups : partitions) {
    ASSIGN_OR_RETURN(groups, PartitionGroups::Read(router_->dimension(), reader));
  }
  return partitions;
}

}  // namespace flashvec
