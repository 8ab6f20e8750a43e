find_package(Arrow CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
find_package(simdjson CONFIG REQUIRED)

flashvec_add_module(dataset
  flashvec_index Arrow::arrow_shared Parquet::parquet_shared simdjson::simdjson)
