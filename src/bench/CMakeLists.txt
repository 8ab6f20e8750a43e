find_package(hdr_histogram CONFIG REQUIRED)

flashvec_add_module(bench flashvec_client flashvec_dataset hdr_histogram::hdr_histogram)
