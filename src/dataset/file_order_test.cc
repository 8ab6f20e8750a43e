#include "dataset/file_order.h"

#include <algorithm>
#include <vector>

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using Paths = std::vector<std::string>;

TEST(FileOrderTest, SortsNumbersByValue) {
  Paths paths = {"d10/p1", "d2/p10", "d2/p09", "d2/p2", "d2/p", "c"};
  std::ranges::sort(paths, {}, MakeNumericSortKey);
  EXPECT_EQ(paths, (Paths{"c", "d2/p", "d2/p2", "d2/p09", "d2/p10", "d10/p1"}));
}

TEST(FileOrderTest, KeepsTheOrderOfHexadecimalParts) {
  const Paths expected_paths = {"d2/00000001.pq", "d2/00000009.pq", "d2/0000000a.pq",
                                "d2/00000010.pq", "d2/0000001f.pq", "d2/000000a1.pq",
                                "d10/00000000.pq"};
  Paths paths(expected_paths.rbegin(), expected_paths.rend());
  std::ranges::sort(paths, {}, MakeNumericSortKey);
  EXPECT_EQ(paths, expected_paths);
  EXPECT_OK(CheckFileOrderIsUnambiguous(paths));
}

TEST(FileOrderTest, RefusesOnlyNumbersThatWereSortedAsText) {
  for (const Paths& paths :
       {Paths{"p-1.npy", "p-10.npy", "p-2.npy"}, Paths{"p-10.npy", "p-1.npy", "p-2.npy"},
        Paths{"day=1/a.npy", "day=10/a.npy", "day=9/a.npy"},
        Paths{"0_500.npy", "1000_1500.npy", "500_1000.npy"}}) {
    EXPECT_THAT(CheckFileOrderIsUnambiguous(paths), IsInvalid("--file-order")) << paths[0];
  }
  for (const Paths& paths :
       {Paths{"p-1.npy", "p-2.npy", "p-10.npy"}, Paths{"p-01.npy", "p-02.npy", "p-10.npy"},
        Paths{"p-3.npy", "p-1.npy", "p-2.npy"}, Paths{"a-10.npy", "b-2.npy", "C-1.npy"}}) {
    EXPECT_TRUE(CheckFileOrderIsUnambiguous(paths).ok()) << paths[0];
  }
}

}  // namespace
}  // namespace flashvec
