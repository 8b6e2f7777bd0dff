"""The run or atlas that a request of a researcher concerns, and that its reply must name."""

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.protocol import api, atlas_api
from fedmatch.protocol.atlas import AtlasRecord
from fedmatch.protocol.messages import Message
from fedmatch.protocol.records import RunCommand, RunRecord, compute_run_id


def _list_requested_subjects(request: Message) -> set[str] | None:
    """Return None for a request that may be answered with any run or atlas."""
    match request:
        case api.GetStatus() | api.GetRecord() | api.ResumeRun():
            return {request.run_id}
        case api.SubmitRun():
            return {compute_run_id(request.signed_request.body)}
        case api.CommandRun() | api.CancelWithoutSites():
            return {msgspec.msgpack.decode(request.signed_command.body, type=RunCommand).run_id}
        case atlas_api.GetAtlases(name=str() as name):
            return {name}
        case atlas_api.GetAtlasRecord():
            return {request.key}
        case atlas_api.StoreAtlas():
            return {record.key for record in request.records}
    return None


def _list_named_subjects(reply: object) -> set[str]:
    match reply:
        case api.RunStatus() | RunRecord():
            return {reply.run_id}
        case api.CancellationStored():
            return {reply.status.run_id}
        case atlas_api.AtlasList():
            return {view.name for view in reply.views}
        case atlas_api.AtlasStored():
            return set(reply.epochs)
        case list():
            return {item.key for item in reply if isinstance(item, AtlasRecord)}
    return set()


def check_reply_subject(server: str, request: Message, reply: object) -> None:
    """Raise `UnavailableError` if `reply` names another run or atlas than `request`, so that it counts for nothing."""
    expected = _list_requested_subjects(request)
    if expected is not None and (others := _list_named_subjects(reply) - expected):
        raise UnavailableError(f"the reply of server {server} concerns {min(others)} instead of {min(expected)}")
