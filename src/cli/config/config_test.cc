#include "cli/config/config.h"

#include <fstream>
#include <sstream>

#include <gmock/gmock.h>

#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

class ConfigTest : public testing::Test {
 protected:
  std::filesystem::path WriteFile(const std::string& text) {
    std::filesystem::path path = directory_.path() / (std::to_string(++file_count_) + ".toml");
    std::ofstream(path) << text;
    return path;
  }

  const TemporaryDirectory directory_;
  int file_count_ = 0;
};

TEST_F(ConfigTest, AppliesFilesAndThenAssignments) {
  const auto shared_file = WriteFile(R"(
    cluster.controllers = ["a:1", "b:2"]
    store.uri = "s3://bucket/prefix"
    [node]
    threads = 2
    list_cache_mb = 3
    drives = ["drive0", "/dev/null"]
    unload_grace_period_s = 0.25)");
  ASSERT_OK_AND_ASSIGN(const Config config,
                       LoadConfig({shared_file, WriteFile("[node]\nthreads = 4\nid = 'first'")},
                                  {"node.id=second", "controller.task_lease_s=2"}));
  EXPECT_THAT(config.worker.controller_addresses, ElementsAre("a:1", "b:2"));
  EXPECT_EQ(config.store.uri, "s3://bucket/prefix");
  EXPECT_EQ(config.node.thread_count, 4);
  EXPECT_EQ(config.node.list_cache_bytes, 3 << 20);
  EXPECT_THAT(config.node.drives.paths, ElementsAre(directory_.path() / "drive0", "/dev/null"));
  EXPECT_EQ(config.node.state.unload_grace_period, std::chrono::milliseconds(250));
  EXPECT_EQ(config.node.state.node_id, "second");
  EXPECT_EQ(config.controller.build.task_lease, std::chrono::seconds(2));
}

TEST_F(ConfigTest, NamesTheFileAndKeyOfAnError) {
  const std::pair<std::string, std::string> cases[] = {
      {"[node]\nthread = 2", ".toml: unknown key node.thread"},
      {"threads = 2", "key threads is outside of any [section]"},
      {"node.threads = 0", "node.threads: expected an integer from 1"},
      {"node.threads = 1.5", "node.threads: expected an integer"},
      {"node.threads = '2'", "node.threads: expected an integer"},
      {"node.drive_profile = 'fast'", "expected one of reference, unlimited"},
      {"controller.task_lease_s = nan", "task_lease_s: expected a number"},
      {"etcd.endpoints = 'a:1'", "etcd.endpoints: expected an array"},
      {"etcd.endpoints = ['a:1', 'b']", "element 1: expected \"host:port\""},
      {"security.allow_insecure = 1", "expected true or false"},
      {"\n[node", "invalid TOML at line 2"}};
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(LoadConfig({WriteFile(text)}), IsError(kInvalid, message));
  }
  EXPECT_THAT(LoadConfig({}, {"node.thread=2"}), IsError(kInvalid, "--set: unknown key"));
  EXPECT_THAT(LoadConfig({}, {"threads=2.5"}), IsError(kInvalid, "section.key=value"));
  EXPECT_THAT(LoadConfig({directory_.path()}), IsError(absl::StatusCode::kNotFound, "not a file"));
}

TEST_F(ConfigTest, ErrorsDoNotRepeatCredentials) {
  for (const std::string value : {"topsecret", "['topsecret']", "'topsecret"}) {
    const absl::Status status = LoadConfig({WriteFile("security.admin_token = " + value)}).status();
    EXPECT_EQ(status.code(), kInvalid);
    EXPECT_THAT(status.message(), Not(HasSubstr("top")));
  }
}

TEST_F(ConfigTest, ManualListsEveryKey) {
  std::stringstream manual;
  manual << std::ifstream(FLASHVEC_CONFIGURATION_MANUAL).rdbuf();
  for (const std::string& key : ListConfigKeys()) {
    if (key.starts_with("local_cluster.")) continue;
    EXPECT_NE(manual.str().find('`' + key + '`'), std::string::npos)
        << key << " is missing from docs/reference/configuration.md";
  }
}

}  // namespace
}  // namespace flashvec
