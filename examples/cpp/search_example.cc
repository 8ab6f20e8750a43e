// Prints the nearest ids of the vector on standard input, one per line with its distance.
//
//   echo 0.1 0.2 0.3 | search_example INDEX K NATIVE_ADDRESS...
//
// FLASHVEC_TOKEN and FLASHVEC_TLS_CA_FILE supply the credentials, if the cluster needs them.
#include <flashvec/client.h>

#include <chrono>
#include <cstdlib>
#include <exception>
#include <iostream>
#include <iterator>
#include <string>
#include <vector>

int main(int argc, char** argv) try {
  if (argc < 4) {
    std::cerr << "usage: search_example INDEX K NATIVE_ADDRESS... < VECTOR\n";
    return 2;
  }
  flashvec::ClientOptions options;
  options.addresses.assign(argv + 3, argv + argc);
  if (const char* token = std::getenv("FLASHVEC_TOKEN")) options.token = token;
  if (const char* path = std::getenv("FLASHVEC_TLS_CA_FILE")) options.tls_ca_file = path;
  flashvec::Client client(options);

  const std::vector<float> vector(std::istream_iterator<float>{std::cin}, {});
  const flashvec::SearchResult result = client.Search({
      .index = argv[1],
      .vector = vector,
      .k = static_cast<uint32_t>(std::stoul(argv[2])),
      .timeout = std::chrono::seconds(30),
  });
  if (!result.ok()) {
    std::cerr << flashvec::GetErrorCodeName(result.code) << ": " << result.error_message << '\n';
    return 1;
  }
  for (size_t i = 0; i < result.ids.size(); ++i) {
    std::cout << result.ids[i] << ' ' << result.distances[i] << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
