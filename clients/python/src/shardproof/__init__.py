"""A tenant's client for the Shardproof proving service. Start at `Client`."""

from .client import Client, NotPublished
from .transport import Refused, Unreachable

__all__ = ["Client", "NotPublished", "Refused", "Unreachable"]
