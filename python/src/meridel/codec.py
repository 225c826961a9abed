"""The binary (Borsh) and JSON forms of values, derived from type annotations."""

import dataclasses
import enum
import hashlib
import json
import types
import typing
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated, Any, ClassVar, TypeVar, cast

from .errors import InvalidDataError
from .primitives import (
    BooleanCodec,
    Codec,
    ListCodec,
    OptionCodec,
    Reader,
    SizedCodec,
    StringCodec,
    check_format,
    check_type,
)

T = TypeVar("T")

_CODECS: dict[Any, Codec] = {}
_PARTS_ATTRIBUTE = "_encoded_parts"


class Variant:
    """Each direct subclass is an enum with data, whose own subclasses are its variants in tag order."""

    tag: ClassVar[str]
    is_newtype: ClassVar[bool]

    def __init_subclass__(cls, tag: str = "", is_newtype: bool = False) -> None:
        cls.tag, cls.is_newtype = tag, is_newtype


class LengthPrefixed:
    """Marks a struct whose binary form starts with its length."""


class FlaggedOptions:
    """Marks a struct whose optional fields come last, and share bytes of flags instead of a tag each."""


class PrefixedDefault:
    """Marks a struct that starts with its optional fields, last first, and omits those with their default.

    Each follows its index among the optional fields.
    """


class _TupleCodec(Codec):
    def __init__(self, elements: list[Codec]) -> None:
        self.elements = elements

    def _pair_elements(self, values: Any) -> Iterator[tuple[Codec, Any]]:
        check_format(len(values) == len(self.elements), f"expected {len(self.elements)} elements")
        return zip(self.elements, values, strict=True)

    def encode(self, value: Any) -> bytes:
        return b"".join(codec.encode(element) for codec, element in self._pair_elements(value))

    def decode(self, reader: Reader) -> Any:
        return tuple(codec.decode(reader) for codec in self.elements)

    def to_json(self, value: Any) -> Any:
        return [codec.to_json(element) for codec, element in self._pair_elements(value)]

    def from_json(self, value: Any) -> Any:
        pairs = self._pair_elements(check_type(value, list))
        return tuple(codec.from_json(element) for codec, element in pairs)


class _StructCodec(Codec):
    def __init__(self, struct: Any) -> None:
        hints = typing.get_type_hints(struct, include_extras=True)
        fields = dataclasses.fields(struct)
        self.struct = struct
        self.fields = {field.name: build_codec(hints[field.name]) for field in fields}
        self.required_names = {field.name for field in fields if field.default is dataclasses.MISSING}
        self.has_keyword_field = any(field.kw_only for field in fields)

    def _locate_error(self, name: str, error: InvalidDataError) -> InvalidDataError:
        return InvalidDataError(error.code, f"{self.struct.__name__}.{name}: {error}")

    def encode(self, value: Any) -> bytes:
        return b"".join(self._encode_fields(value))

    def _encode_fields(self, value: Any) -> list[bytes]:
        check_type(value, self.struct)
        parts = []
        for name, codec in self.fields.items():
            try:
                parts.append(codec.encode(getattr(value, name)))
            except InvalidDataError as error:
                raise self._locate_error(name, error) from None
        return parts

    def decode(self, reader: Reader) -> Any:
        if self.has_keyword_field:
            return self.struct(**{name: codec.decode(reader) for name, codec in self.fields.items()})
        return self.struct(*(codec.decode(reader) for codec in self.fields.values()))

    def to_json(self, value: Any) -> Any:
        return {name: codec.to_json(getattr(value, name)) for name, codec in self.fields.items()}

    def from_json(self, value: Any) -> Any:
        has_known_names = self.required_names <= check_type(value, dict).keys() <= self.fields.keys()
        check_format(has_known_names, f"{self.struct.__name__} has a missing or an unknown field")
        arguments = {}
        for name, element in value.items():
            try:
                arguments[name] = self.fields[name].from_json(element)
            except InvalidDataError as error:
                raise self._locate_error(name, error) from None
        return self.struct(**arguments)


def _encode_flags(flags: int) -> bytes:
    """Each byte holds seven flags, and its highest bit means that another byte follows."""
    return bytes([flags]) if flags < 0x80 else bytes([0x80 | flags & 0x7F]) + _encode_flags(flags >> 7)


def _read_flags(reader: Reader, flag_count: int) -> int:
    byte = reader.read_tag(0x100 if flag_count > 7 else 1 << flag_count)
    if byte < 0x80:
        return byte
    later_flags = _read_flags(reader, flag_count - 7)
    check_format(later_flags > 0, "the flags end in a byte of 0")
    return byte & 0x7F | later_flags << 7


class _FlaggedStructCodec(_StructCodec):
    def __init__(self, struct: Any) -> None:
        super().__init__(struct)
        self.optional_names = [name for name in self.fields if name not in self.required_names]
        self.options = [cast(OptionCodec, self.fields[name]) for name in self.optional_names]

    def to_json(self, value: Any) -> Any:
        """An older release refuses a field that it does not know, even if that is null."""
        return {name: element for name, element in super().to_json(value).items() if element is not None}

    def encode_parts(self, value: Any) -> tuple[bytes, bytes]:
        """Returns the required fields, and then the flags with the optional fields that are present."""
        # The value is frozen, and a batch is encoded for its limits, its digest and its request.
        if (cached := vars(check_type(value, self.struct)).get(_PARTS_ATTRIBUTE)) is None:
            parts = self._encode_fields(value)
            required, optional = parts[: len(self.required_names)], parts[len(self.required_names) :]
            flags = sum(part[0] << index for index, part in enumerate(optional))
            cached = b"".join(required), _encode_flags(flags) + b"".join(part[1:] for part in optional)
            vars(value)[_PARTS_ATTRIBUTE] = cached
        return cast(tuple[bytes, bytes], cached)

    def encode(self, value: Any) -> bytes:
        return b"".join(self.encode_parts(value))

    def decode(self, reader: Reader) -> Any:
        values = [codec.decode(reader) for name, codec in self.fields.items() if name in self.required_names]
        flags = _read_flags(reader, len(self.options))
        for index, option in enumerate(self.options):
            values.append(option.inner.decode(reader) if flags >> index & 1 else None)
        return self.struct(*values)


class _PrefixedStructCodec(_StructCodec):
    def __init__(self, struct: Any) -> None:
        super().__init__(struct)
        optional = [field for field in dataclasses.fields(struct) if field.name not in self.required_names]
        # The marker shows that a value is present, so an option needs no tag.
        self.prefixes = [
            (bytes([index]), field, getattr(self.fields[field.name], "inner", self.fields[field.name]))
            for index, field in reversed(list(enumerate(optional)))
        ]

    def to_json(self, value: Any) -> Any:
        result = super().to_json(value)
        for _, field, _ in self.prefixes:
            if getattr(value, field.name) == field.default:
                del result[field.name]
        return result

    def encode(self, value: Any) -> bytes:
        required = self._encode_fields(value)[: len(self.required_names)]
        prefixes = [
            marker + codec.encode(element)
            for marker, field, codec in self.prefixes
            if (element := getattr(value, field.name)) != field.default
        ]
        return b"".join(prefixes + required)

    def decode(self, reader: Reader) -> Any:
        optional = {}
        for marker, field, codec in self.prefixes:
            if reader.skip_prefix(marker):
                optional[field.name] = element = codec.decode(reader)
                check_format(element != field.default, f"the default of {field.name} must be left out")
        required = (
            codec.decode(reader) for name, codec in self.fields.items() if name in self.required_names
        )
        return self.struct(*required, **optional)


class _NameCodec(Codec):
    """An enum without data."""

    def __init__(self, names: type[enum.StrEnum]) -> None:
        self.members = list(names)

    def encode(self, value: Any) -> bytes:
        return bytes([self.members.index(self.from_json(str(value)))])

    def decode(self, reader: Reader) -> Any:
        return self.members[reader.read_tag(len(self.members))]

    def to_json(self, value: Any) -> Any:
        return str(value)

    def from_json(self, value: Any) -> Any:
        check_format(check_type(value, str) in self.members, f"{value[:40]!r} is not a known name")
        return self.members[self.members.index(value)]


class _VariantCodec(Codec):
    def __init__(self, base: type[Variant]) -> None:
        self.variants = {variant.tag: _StructCodec(variant) for variant in base.__subclasses__()}
        self.base = base

    def encode(self, value: Any) -> bytes:
        check_format(isinstance(value, self.base), f"expected a {self.base.__name__}")
        return bytes([list(self.variants).index(value.tag)]) + self.variants[value.tag].encode(value)

    def decode(self, reader: Reader) -> Any:
        return list(self.variants.values())[reader.read_tag(len(self.variants))].decode(reader)

    def to_json(self, value: Any) -> Any:
        fields = self.variants[value.tag].to_json(value)
        if not fields:
            return value.tag
        return {value.tag: next(iter(fields.values())) if value.is_newtype else fields}

    def from_json(self, value: Any) -> Any:
        is_unit = isinstance(value, str)
        check_format(is_unit or len(check_type(value, dict)) == 1, "expected exactly one variant")
        tag, content = (value, {}) if is_unit else next(iter(value.items()))
        check_format(tag in self.variants, f"{tag[:40]!r} is not a variant of {self.base.__name__}")
        codec = self.variants[tag]
        check_format(is_unit == (not codec.fields), f"the variant {tag} has the wrong form")
        return codec.from_json(dict.fromkeys(codec.fields, content) if codec.struct.is_newtype else content)


def build_codec(annotation: Any) -> Codec:
    if annotation not in _CODECS:
        _CODECS[annotation] = _derive_codec(annotation)
    return _CODECS[annotation]


def _derive_codec(annotation: Any) -> Codec:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Annotated:
        return cast(Codec, arguments[1])
    if origin in (typing.Union, types.UnionType):
        return OptionCodec(build_codec(arguments[0]))
    if origin is tuple:
        if arguments[-1] is Ellipsis:
            return ListCodec(build_codec(arguments[0]))
        return _TupleCodec([build_codec(argument) for argument in arguments])
    if annotation in (str, bool):
        return StringCodec() if annotation is str else BooleanCodec()
    if issubclass(annotation, enum.StrEnum):
        return _NameCodec(annotation)
    if issubclass(annotation, Variant):
        return _VariantCodec(annotation)
    if issubclass(annotation, FlaggedOptions):
        return _FlaggedStructCodec(annotation)
    if issubclass(annotation, PrefixedDefault):
        return _PrefixedStructCodec(annotation)
    codec = _StructCodec(annotation)
    return SizedCodec(codec) if issubclass(annotation, LengthPrefixed) else codec


def encode(annotation: Any, value: object) -> bytes:
    """Returns the binary form, and raises InvalidDataError if `value` is not of that type."""
    return build_codec(annotation).encode(value)


def encode_parts(value: FlaggedOptions) -> tuple[bytes, bytes]:
    """Splits the binary form before its flags."""
    return cast(_FlaggedStructCodec, build_codec(type(value))).encode_parts(value)


def decode(annotation: type[T], data: bytes) -> T:
    return cast(T, Reader(data).read_to_end(build_codec(annotation)))


def compute_digest(domain: str, *parts: bytes) -> bytes:
    return hashlib.sha256(b"".join([domain.encode(), b"\0", *parts])).digest()


@contextmanager
def report_malformed(subject: str) -> Iterator[None]:
    """Converts the errors of standard parsers to InvalidDataError."""
    try:
        yield
    except (ValueError, KeyError, TypeError, RecursionError) as error:
        raise InvalidDataError("malformed", f"{subject} is malformed: {error!r:.200}") from error


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    result = dict(pairs)
    check_format(len(result) == len(pairs), "a JSON object repeats a field")
    return result


def _has_more_values(text: str, limit: int) -> bool:
    """Builds no value. Each but the first follows a bracket or a comma outside a string."""
    parts = text.replace("\\\\", "").replace('\\"', "").split('"', 4 * limit)
    return len(parts) > 4 * limit or sum(map("".join(parts[::2]).count, "[{,")) > limit


def parse_json(annotation: type[T], text: str | bytes, *, max_value_count: int | None = None) -> T:
    """Parses the JSON form strictly. It verifies no signature or proof.

    `max_value_count` bounds the time and the memory of the call, and requires UTF-8.
    """
    with report_malformed("the JSON"):
        if max_value_count is not None:
            text = text.decode() if isinstance(text, bytes) else text
            if _has_more_values(text, max_value_count):
                raise InvalidDataError("too_large", f"the JSON has more than {max_value_count} values")
        value = json.loads(text, object_pairs_hook=_build_object)
    return cast(T, build_codec(annotation).from_json(value))


def format_json(value: object) -> str:
    """Returns the JSON form of a struct, such as a SignedBatch or a ReceiptFile."""
    annotation: Any = type(value)
    return json.dumps(build_codec(annotation).to_json(value), separators=(",", ":"))
