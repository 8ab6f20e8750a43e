#include "index/delta/cell_directory.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "index/routing/centroid_kernels.h"

namespace flashvec {
namespace {

constexpr PairFunction kEuclidean = PairFunction::kSquaredDistance;
constexpr size_t kSearchedPageCount = 6;

// A query's time grows with the number of pages, so one with fewer cells is removed.
constexpr size_t kMinPageCellCount = 8;

}  // namespace

CellDirectory::RadiusRange CellDirectory::RadiusRange::Measure(const Cells& geometry,
                                                               MatrixView vectors) {
  RadiusRange range = {geometry.radii[0], geometry.radii[0]};
  for (size_t i = 0; i < vectors.row_count(); ++i) {
    range.AddRow(ScorePair(kEuclidean, vectors.row(i), geometry.centroids.row(0)));
  }
  return range;
}

bool CellDirectory::RadiusRange::AddRow(float squared_distance) {
  const float distance = std::sqrt(squared_distance);
  const RadiusRange previous = *this;
  inner = std::min(inner, distance * CellPage::kMaxRadiusRatio);
  outer = std::max(outer, distance / CellPage::kMaxRadiusRatio);
  return inner != previous.inner || outer != previous.outer;
}

CellPage CellDirectory::Page::CreateCellPage(PairFunction function) const {
  CellPage page{.centroids = {function, geometry}, .cells = {cells.begin(), cells.end()}};
  const Matrix stored_centroids = page.centroids.DecodeCentroids();
  for (size_t i = 0; i < cells.size(); ++i) {
    const std::span<const float> centroid = geometry.centroids.row(i);
    // The second term is the rounding error of a score.
    const float squared_error =
        ScorePair(kEuclidean, centroid, stored_centroids.row(i)) -
        (function == kEuclidean ? 0 : 1e-10F * ScorePair(function, centroid, centroid));
    const auto [inner, outer] = radius_ranges[i];
    page.inner_radii[i] = std::sqrt(inner * inner + squared_error);
    page.outer_radii[i] = std::sqrt(outer * outer + squared_error);
  }
  return page;
}

CellDirectory::Page CellDirectory::Page::SelectCells(std::span<const uint32_t> indices) const {
  Page page{.geometry = geometry.Gather(indices)};
  for (const uint32_t index : indices) {
    page.cells.push_back(cells[index]);
    page.radius_ranges.push_back(radius_ranges[index]);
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
  if (!page.radius_ranges[match.index].AddRow(match.squared_distance)) return;
  page.shared = nullptr;
  shared_pages_ = nullptr;
}

void CellDirectory::RecenterCell(const CellMatch& match, MatrixView vectors) {
  Cells geometry(vectors.dimension());
  AppendMeanCell(vectors, geometry);
  Page& page = pages_[match.page];
  std::ranges::copy(geometry.centroids.row(0), page.geometry.centroids.row(match.index).begin());
  page.geometry.radii[match.index] = geometry.radii[0];
  page.radius_ranges[match.index] = RadiusRange::Measure(geometry, vectors);
  page.shared = nullptr;
  shared_pages_ = nullptr;
}

void CellDirectory::AddCell(std::shared_ptr<RowCell> cell, const Cells& geometry,
                            MatrixView vectors) {
  ++cell_count_;
  InsertCell(std::move(cell), geometry.centroids.row(0), geometry.radii[0],
             RadiusRange::Measure(geometry, vectors));
}

void CellDirectory::InsertCell(std::shared_ptr<RowCell> cell, std::span<const float> centroid,
                               float radius, RadiusRange range) {
  if (pages_.empty()) SetPage(0, {.geometry = Cells(centroid.size())}, centroid);
  const size_t index = FindNearestPages(centroid, 1).front();
  cell->page = index;
  Page& page = pages_[index];
  page.geometry.Append(centroid, radius, /*bias=*/0);
  page.radius_ranges.push_back(range);
  page.cells.push_back(std::move(cell));
  page.euclidean_centroids = {};
  page.shared = nullptr;
  shared_pages_ = nullptr;
  if (page.cells.size() > CellPage::kCapacity) SplitPage(index);
}

void CellDirectory::SetPage(size_t index, Page page, std::span<const float> centroid) {
  for (const auto& cell : page.cells) cell->page = index;
  if (index == pages_.size()) {
    pages_.push_back(std::move(page));
    page_centroids_.AppendRow(centroid);
  } else {
    pages_[index] = std::move(page);
    std::ranges::copy(centroid, page_centroids_.row(index).begin());
  }
  packed_page_centroids_.Assign(page_centroids_);
}

void CellDirectory::SplitPage(size_t index) {
  const Clustering halves = RunKMeans(pages_[index].geometry.centroids, 2, /*seed=*/pages_.size());
  const auto members = ListClusterMembers(halves.assignments, 2);
  SetPage(pages_.size(), pages_[index].SelectCells(members[1]), halves.centroids.row(1));
  SetPage(index, pages_[index].SelectCells(members[0]), halves.centroids.row(0));
}

void CellDirectory::RemovePage(size_t index) {
  const Page page = std::move(pages_[index]);
  const size_t last = pages_.size() - 1;
  if (index < last) SetPage(index, std::move(pages_[last]), page_centroids_.row(last));
  pages_.pop_back();
  page_centroids_.ResizeRows(last);
  packed_page_centroids_.Assign(page_centroids_);
  for (size_t i = 0; i < page.cells.size(); ++i) {
    InsertCell(page.cells[i], page.geometry.centroids.row(i), page.geometry.radii[i],
               page.radius_ranges[i]);
  }
}

std::shared_ptr<RowCell> CellDirectory::RemoveCell(const RowCell& cell) {
  Page& page = pages_[cell.page];
  std::shared_ptr<RowCell> removed_cell;
  std::vector<uint32_t> other_indices;
  for (uint32_t i = 0; i < page.cells.size(); ++i) {
    if (page.cells[i].get() == &cell) {
      removed_cell = page.cells[i];
    } else {
      other_indices.push_back(i);
    }
  }
  page = page.SelectCells(other_indices);
  if (page.cells.size() < (pages_.size() > 1 ? kMinPageCellCount : 1)) RemovePage(cell.page);
  shared_pages_ = nullptr;
  --cell_count_;
  return removed_cell;
}

std::shared_ptr<const CellPages> CellDirectory::SharePages() {
  if (shared_pages_ != nullptr) return shared_pages_;
  CellPages shared_pages;
  shared_pages.reserve(pages_.size());
  for (Page& page : pages_) {
    if (page.shared == nullptr) {
      page.shared = std::make_shared<const CellPage>(page.CreateCellPage(function_));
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
