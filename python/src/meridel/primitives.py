"""The codecs of the basic types, and their annotations."""

import datetime
import functools
import re
import uuid
from abc import ABC, abstractmethod
from typing import Annotated, Any, TypeVar

from .errors import InvalidDataError, require

T = TypeVar("T")

MAX_VOTER_COUNT = 4096
_FIRST_DATE = datetime.date(1970, 1, 1)


def check_format(condition: object, message: str) -> None:
    require(condition, "malformed", message)


def check_type(value: object, expected: type[T]) -> T:
    """Requires the exact type, so that neither a bool nor a float passes as an int."""
    if type(value) is not expected:
        raise InvalidDataError("malformed", f"expected {expected.__name__}, found {type(value).__name__}")
    return value


def _check_pattern(value: object, pattern: str, description: str) -> str:
    text = check_type(value, str)
    check_format(re.fullmatch(pattern, text), f"{text[:40]!r} is not {description}")
    return text


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self.offset = data, 0

    def read_bytes(self, count: int) -> bytes:
        self.offset += count
        if self.offset > len(self._data):
            raise InvalidDataError("malformed", "the binary form is truncated")
        return self._data[self.offset - count : self.offset]

    def read_length(self) -> int:
        return int.from_bytes(self.read_bytes(4), "little")

    def read_tag(self, variant_count: int) -> int:
        tag = self.read_bytes(1)[0]
        if tag >= variant_count:
            raise InvalidDataError("malformed", f"tag {tag} is unknown")
        return tag

    def skip_prefix(self, prefix: bytes) -> bool:
        """Consumes `prefix`, and returns True, if the remaining bytes start with it."""
        return self._data.startswith(prefix, self.offset) and bool(self.read_bytes(len(prefix)))

    def read_to_end(self, codec: "Codec") -> Any:
        value = codec.decode(self)
        check_format(self.offset == len(self._data), "the binary form has trailing bytes")
        return value


def add_length(data: bytes) -> bytes:
    return len(data).to_bytes(4, "little") + data


class Codec(ABC):
    """Converts one type. The JSON defaults suit a type that is its own JSON form."""

    @abstractmethod
    def encode(self, value: Any) -> bytes: ...

    @abstractmethod
    def decode(self, reader: Reader) -> Any: ...

    def to_json(self, value: Any) -> Any:
        return value

    def from_json(self, value: Any) -> Any:
        self.encode(value)
        return value


class IntegerCodec(Codec):
    def __init__(self, size: int, is_signed: bool = False) -> None:
        self.size, self.is_signed = size, is_signed

    def encode(self, value: Any) -> bytes:
        try:
            return check_type(value, int).to_bytes(self.size, "little", signed=self.is_signed)
        except OverflowError:
            name = f"{'i' if self.is_signed else 'u'}{8 * self.size}"
            raise InvalidDataError("malformed", f"the integer is outside the range of {name}") from None

    def decode(self, reader: Reader) -> Any:
        return int.from_bytes(reader.read_bytes(self.size), "little", signed=self.is_signed)


class BooleanCodec(Codec):
    def encode(self, value: Any) -> bytes:
        return bytes([check_type(value, bool)])

    def decode(self, reader: Reader) -> Any:
        return reader.read_tag(2) == 1


class StringCodec(Codec):
    def encode(self, value: Any) -> bytes:
        try:
            return add_length(check_type(value, str).encode())
        except UnicodeError:
            raise InvalidDataError("malformed", "the string has an unpaired surrogate") from None

    def decode(self, reader: Reader) -> Any:
        try:
            return reader.read_bytes(reader.read_length()).decode()
        except UnicodeError:
            raise InvalidDataError("malformed", "the string is not UTF-8") from None


class BytesCodec(Codec):
    def __init__(self, size: int) -> None:
        self.size = size

    def encode(self, value: Any) -> bytes:
        check_format(len(check_type(value, bytes)) == self.size, f"expected {self.size} bytes")
        return bytes(value)

    def decode(self, reader: Reader) -> Any:
        return reader.read_bytes(self.size)

    def to_json(self, value: Any) -> Any:
        return value.hex()

    def from_json(self, value: Any) -> Any:
        digit_count = 2 * self.size
        description = f"{digit_count} lower-case hexadecimal digits"
        return bytes.fromhex(_check_pattern(value, f"[0-9a-f]{{{digit_count}}}", description))


class ByteStringCodec(Codec):
    def encode(self, value: Any) -> bytes:
        return add_length(check_type(value, bytes))

    def decode(self, reader: Reader) -> Any:
        return reader.read_bytes(reader.read_length())

    def to_json(self, value: Any) -> Any:
        return value.hex()

    def from_json(self, value: Any) -> Any:
        check_format(len(check_type(value, str)) % 2 == 0, "expected an even number of hexadecimal digits")
        return bytes.fromhex(_check_pattern(value, "[0-9a-f]*", "lower-case hexadecimal digits"))


@functools.lru_cache(maxsize=MAX_VOTER_COUNT)
def _encode_bank_id(text: str) -> bytes:
    description = "an upper-case BIC8, or a BIC11 that does not end in XXX"
    _check_pattern(text, "[A-Z0-9]{8}((?!XXX)[A-Z0-9]{3})?", description)
    return bytes([len(text)]) + text.encode()


@functools.lru_cache(maxsize=256)
def _encode_currency(text: str) -> bytes:
    return _check_pattern(text, "[A-Z]{3}", "three upper-case letters").encode()


class BankIdCodec(Codec):
    def encode(self, value: Any) -> bytes:
        return _encode_bank_id(check_type(value, str))

    def decode(self, reader: Reader) -> Any:
        return self.from_json(reader.read_bytes(reader.read_bytes(1)[0]).decode("latin-1"))


class CurrencyCodec(Codec):
    def encode(self, value: Any) -> bytes:
        return _encode_currency(check_type(value, str))

    def decode(self, reader: Reader) -> Any:
        return self.from_json(reader.read_bytes(3).decode("latin-1"))


class DateCodec(Codec):
    def encode(self, value: Any) -> bytes:
        day_count = (check_type(value, datetime.date) - _FIRST_DATE).days
        check_format(0 <= day_count < 1 << 16, f"{value} is not from 1970-01-01 to 2149-06-06")
        return day_count.to_bytes(2, "little")

    def decode(self, reader: Reader) -> Any:
        return _FIRST_DATE + datetime.timedelta(days=int.from_bytes(reader.read_bytes(2), "little"))

    def to_json(self, value: Any) -> Any:
        return value.isoformat()

    def from_json(self, value: Any) -> Any:
        text = _check_pattern(value, "[0-9]{4}-[0-9]{2}-[0-9]{2}", "YYYY-MM-DD")
        try:
            return super().from_json(datetime.date.fromisoformat(text))
        except ValueError:
            raise InvalidDataError("malformed", f"the date {text} does not exist") from None


class UetrCodec(Codec):
    def encode(self, value: Any) -> bytes:
        return check_type(value, uuid.UUID).bytes

    def decode(self, reader: Reader) -> Any:
        return uuid.UUID(bytes=reader.read_bytes(16))

    def to_json(self, value: Any) -> Any:
        return str(value)

    def from_json(self, value: Any) -> Any:
        pattern = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
        return uuid.UUID(_check_pattern(value, pattern, "a lower-case UUID with hyphens"))


class SignerSetCodec(Codec):
    def encode(self, value: Any) -> bytes:
        indexes = [check_type(index, int) for index in value]
        is_valid = indexes == sorted(set(indexes)) and all(0 <= index < MAX_VOTER_COUNT for index in indexes)
        check_format(is_valid, f"signers must be strictly ascending and below {MAX_VOTER_COUNT}")
        bitmap = sum(1 << index for index in indexes)
        return add_length(bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little"))

    def decode(self, reader: Reader) -> Any:
        data = reader.read_bytes(reader.read_length())
        is_canonical = 8 * len(data) <= MAX_VOTER_COUNT and not data.endswith(b"\0")
        check_format(is_canonical, "the signer bitmap is too long or ends in 0")
        return tuple(index for index in range(8 * len(data)) if data[index // 8] >> (index % 8) & 1)

    def to_json(self, value: Any) -> Any:
        return list(value)

    def from_json(self, value: Any) -> Any:
        return super().from_json(tuple(check_type(value, list)))


class OptionCodec(Codec):
    def __init__(self, inner: Codec) -> None:
        self.inner = inner

    def encode(self, value: Any) -> bytes:
        return b"\0" if value is None else b"\1" + self.inner.encode(value)

    def decode(self, reader: Reader) -> Any:
        return self.inner.decode(reader) if reader.read_tag(2) else None

    def to_json(self, value: Any) -> Any:
        return None if value is None else self.inner.to_json(value)

    def from_json(self, value: Any) -> Any:
        return None if value is None else self.inner.from_json(value)


class ListCodec(Codec):
    def __init__(self, inner: Codec) -> None:
        self.inner = inner

    def encode(self, value: Any) -> bytes:
        return len(value).to_bytes(4, "little") + b"".join(map(self.inner.encode, value))

    def decode(self, reader: Reader) -> Any:
        return tuple(self.inner.decode(reader) for _ in range(reader.read_length()))

    def to_json(self, value: Any) -> Any:
        return list(map(self.inner.to_json, value))

    def from_json(self, value: Any) -> Any:
        return tuple(map(self.inner.from_json, check_type(value, list)))


class SizedCodec(Codec):
    def __init__(self, inner: Codec) -> None:
        self.inner = inner

    def encode(self, value: Any) -> bytes:
        return add_length(self.inner.encode(value))

    def decode(self, reader: Reader) -> Any:
        return Reader(reader.read_bytes(reader.read_length())).read_to_end(self.inner)

    def to_json(self, value: Any) -> Any:
        return self.inner.to_json(value)

    def from_json(self, value: Any) -> Any:
        return self.inner.from_json(value)


U8 = Annotated[int, IntegerCodec(1)]
U16 = Annotated[int, IntegerCodec(2)]
U32 = Annotated[int, IntegerCodec(4)]
U64 = Annotated[int, IntegerCodec(8)]
I16 = Annotated[int, IntegerCodec(2, is_signed=True)]
I64 = Annotated[int, IntegerCodec(8, is_signed=True)]
Nonce = Annotated[bytes, BytesCodec(16)]
ByteString = Annotated[bytes, ByteStringCodec()]
CancellationKey = Annotated[bytes, BytesCodec(16)]
TransactionDigest = Annotated[bytes, BytesCodec(16)]
Hash = Annotated[bytes, BytesCodec(32)]
PublicKey = Annotated[bytes, BytesCodec(32)]
Signature = Annotated[bytes, BytesCodec(64)]
Bytes96 = Annotated[bytes, BytesCodec(96)]
BankId = Annotated[str, BankIdCodec()]
Currency = Annotated[str, CurrencyCodec()]
Date = Annotated[datetime.date, DateCodec()]
Uetr = Annotated[uuid.UUID, UetrCodec()]
SignerSet = Annotated[tuple[int, ...], SignerSetCodec()]
