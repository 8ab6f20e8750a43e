"""The internal protobuf messages, for which the Python package has no modules."""

import functools
import subprocess

from google.protobuf import descriptor_pb2, message_factory

from harness import REPOSITORY

PROTO_FILES = [
    "etcd/etcd.proto",
    "flashvec/internal/build_record.proto",
    "flashvec/internal/catalog.proto",
    "flashvec/internal/snapshot.proto",
    "flashvec/internal/worker_service.proto",
]


@functools.cache
def load_message_types():
    command = ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout", *PROTO_FILES]
    output = subprocess.check_output(command, cwd=REPOSITORY / "proto")
    return message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output).file)


def parse_message(full_name, data):
    return load_message_types()[full_name].FromString(data)
