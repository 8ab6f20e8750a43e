"""Message types that NumPy can fill and read without a Python object for each element."""

from typing import Any

from google.protobuf import descriptor_pb2, message_factory

_Field = descriptor_pb2.FieldDescriptorProto
_FIXED_WIDTH_TYPES = (
    _Field.TYPE_BOOL,
    _Field.TYPE_DOUBLE,
    _Field.TYPE_FIXED32,
    _Field.TYPE_FIXED64,
    _Field.TYPE_FLOAT,
    _Field.TYPE_SFIXED64,
)


def derive_raw_message_type(message_type: Any) -> Any:
    """Returns `message_type` with `bytes` in place of its repeated fixed-width numbers.

    A packed array of them has the same encoding as a byte string.
    """
    descriptor = message_type.DESCRIPTOR
    file = descriptor_pb2.FileDescriptorProto(
        name=f"flashvec/raw/{descriptor.name}.proto",
        package="flashvec.raw",
        syntax="proto3",
        dependency=[file.name for file in (descriptor.file, *descriptor.file.dependencies)],
    )
    message = file.message_type.add()
    descriptor.CopyToProto(message)
    for field in message.field:
        if field.label == _Field.LABEL_REPEATED and field.type in _FIXED_WIDTH_TYPES:
            field.label = _Field.LABEL_OPTIONAL
            field.type = _Field.TYPE_BYTES
    raw_file = descriptor.file.pool.AddSerializedFile(file.SerializeToString())
    return message_factory.GetMessageClass(raw_file.message_types_by_name[descriptor.name])
