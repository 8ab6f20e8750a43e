name: flashvec
channels:
  - conda-forge
  - nodefaults
dependencies:
  # Toolchain
  - ccache
  - clang-22
  - clang-tools=22
  - cmake>=3.29
  - gxx=15
  - mold
  - ninja
  # Libraries
  - asio=1.36
  - aws-sdk-cpp
  - cli11
  - cpp-httplib
  - eigen=5
  - isa-l
  - libaio
  - libarrow=24
  - libgrpc=1.78
  - libhwy=1.4
  - libnghttp2>=1.67
  - libparquet=24
  - libprotobuf=6.33
  - liburing
  - nlohmann_json
  - openssl
  - prometheus-cpp
  - simdjson
  - spdlog
  - tomlplusplus
  - xxhash
  # Servers and tools that the local cluster and the tests run
  - etcd
  - grpcurl
  - minio-server
  # Tests and linters
  - benchmark
  - gmock
  - gtest
  - mypy
  - pytest
  - pytest-xdist
  - ruff
  # Python client
  - grpcio
  - grpcio-tools=1.78
  - numpy
  - patchelf
  - pip
  - protobuf
  - pyarrow
  - python=3.12
  - setuptools
  - types-protobuf
