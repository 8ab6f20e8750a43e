#include "index/delta/cell_directory.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "index/kernels/kmeans.h"
#include "index/routing/centroid_kernels.h"

namespace flashvec {
namespace {

constexpr PairFunction kEuclidean = PairFunction::kSquaredDistance;
constexpr size_t kSearchedPageCount = 6;

// That of a cell in which a row at this distance from the centroid is not unusual.
float ComputeOuterRadius(float squared_distance) {
  constexpr float kMaxUsualRadiusRatio = 1.5F;
  return std::sqrt(squared_distance) / kMaxUsualRadiusRatio;
}

}  // namespace

CellDirectory::Page CellDirectory::Page::SelectCells(std::span<const uint32_t> indices) const {
  Page page{.geometry = geometry.Gather(indices)};
  for (const uint32_t index : indices) {
    page.cells.push_back(cells[index]);
    page.outer_radii.push_back(outer_radii[index]);
  }
  return page;
}

std::span<const uint32_t> CellDirectory::FindNearestPages(std::span<const float> vector,
                                                          size_t count) {
  page_distances_.resize(pages_.size());
  ComputePairs(kEuclidean, {vector.data(), 1, vector.size()}, packed_page_centroids_,
               page_distances_);
  return selector_.SelectSmallest(page_distances_, count);
}

CellMatch CellDirectory::FindNearestCell(std::span<const float> vector) {
  CellMatch best;
  if (pages_.empty()) return best;
  RoundedQuery rounded;
  std::array<float, CellPage::kCapacity + CentroidBlock::kScorePadding> scores;
  for (const uint32_t page_index : FindNearestPages(vector, kSearchedPageCount)) {
    Page& page = pages_[page_index];
    if (page.cells.empty()) continue;
    if (page.euclidean_centroids.size() == 0) {
      page.euclidean_centroids = {kEuclidean, page.geometry};
    }
    page.euclidean_centroids.Score(kEuclidean, vector, rounded, scores.data());
    const size_t index = FindMinimum({scores.data(), page.cells.size()});
    const float distance = ScorePair(kEuclidean, vector, page.geometry.centroids.row(index));
    if (best.cell == nullptr || distance < best.squared_distance) {
      best = {page.cells[index].get(), distance, page.geometry.radii[index], page_index, index};
    }
  }
  return best;
}

void CellDirectory::RecordAppend(const CellMatch& match) {
  Page& page = pages_[match.page];
  const float outer_radius = ComputeOuterRadius(match.squared_distance);
  if (outer_radius <= page.outer_radii[match.index]) return;
  page.outer_radii[match.index] = outer_radius;
  page.shared = nullptr;
  shared_pages_ = nullptr;
}

void CellDirectory::AddCell(std::shared_ptr<RowCell> cell, const Cells& geometry,
                            MatrixView vectors) {
  const std::span<const float> centroid = geometry.centroids.row(0);
  float outer_radius = geometry.radii[0];
  for (size_t i = 0; i < vectors.row_count(); ++i) {
    const float distance = ScorePair(kEuclidean, vectors.row(i), centroid);
    outer_radius = std::max(outer_radius, ComputeOuterRadius(distance));
  }
  if (pages_.empty()) {
    pages_.push_back({.geometry = Cells(centroid.size())});
    page_centroids_.AppendRow(centroid);
    packed_page_centroids_.Assign(page_centroids_);
  }
  ++cell_count_;
  const size_t index = FindNearestPages(centroid, 1).front();
  Page& page = pages_[index];
  page.geometry.Append(centroid, geometry.radii[0], /*bias=*/0);
  page.outer_radii.push_back(outer_radius);
  page.cells.push_back(std::move(cell));
  page.euclidean_centroids = {};
  page.shared = nullptr;
  shared_pages_ = nullptr;
  if (page.cells.size() > CellPage::kCapacity) SplitPage(index);
}

void CellDirectory::SplitPage(size_t index) {
  const Clustering halves = RunKMeans(pages_[index].geometry.centroids, 2, /*seed=*/pages_.size());
  const auto members = ListClusterMembers(halves.assignments, 2);
  pages_.push_back(pages_[index].SelectCells(members[1]));
  page_centroids_.AppendRow(halves.centroids.row(1));
  pages_[index] = pages_[index].SelectCells(members[0]);
  std::ranges::copy(halves.centroids.row(0), page_centroids_.row(index).begin());
  packed_page_centroids_.Assign(page_centroids_);
}

std::shared_ptr<RowCell> CellDirectory::RemoveCell(const CellMatch& match) {
  Page& page = pages_[match.page];
  std::shared_ptr<RowCell> cell = page.cells[match.index];
  std::vector<uint32_t> other_indices(page.cells.size());
  std::iota(other_indices.begin(), other_indices.end(), 0);
  std::erase(other_indices, match.index);
  page = page.SelectCells(other_indices);
  shared_pages_ = nullptr;
  --cell_count_;
  return cell;
}

std::shared_ptr<const CellPages> CellDirectory::SharePages() {
  if (shared_pages_ != nullptr) return shared_pages_;
  CellPages shared_pages;
  shared_pages.reserve(pages_.size());
  for (Page& page : pages_) {
    if (page.cells.empty()) continue;
    if (page.shared == nullptr) {
      CellPage shared{.centroids = {function_, page.geometry},
                      .cells = {page.cells.begin(), page.cells.end()}};
      std::ranges::copy(page.geometry.radii, shared.radii.begin());
      std::ranges::copy(page.outer_radii, shared.outer_radii.begin());
      page.shared = std::make_shared<const CellPage>(std::move(shared));
    }
    shared_pages.push_back(page.shared);
  }
  shared_pages_ = std::make_shared<const CellPages>(std::move(shared_pages));
  return shared_pages_;
}

size_t CellDirectory::GetMemoryBytes() const {
  // A component is a float32 and two 4-bit codes.
  return cell_count_ * (5 * page_centroids_.dimension() + 160);
}

}  // namespace flashvec
