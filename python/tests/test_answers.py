"""Every answer is true, or says that it does not know."""

import os
import time
from dataclasses import replace

import pytest
from proxy import Proxy, cut_reply, error_page, hold, lose_reply, lose_request, pass_on, refuse

import varve
from varve._session import Clock

SIZES = pytest.mark.parametrize("size", [10, 3 << 20], ids=["small", "streamed"])
FAULTS = {
    "lost reply": lose_reply,
    "lost request": lose_request,
    "half a reply": cut_reply,
    "error page": error_page,
    "unknown, applied": refuse("unknown", after_applying=True),
    "unknown, not applied": refuse("unknown"),
}
EACH_FAULT = pytest.mark.parametrize("fault", FAULTS.values(), ids=FAULTS)


def hasty(client):
    return varve.Client(replace(client.config, retry_budget=0.3))


@SIZES
@EACH_FAULT
@pytest.mark.parametrize("if_version", [None, varve.ABSENT])
def test_a_write_in_doubt_applies_once_and_does_not_conflict_with_itself(client, behind, proxy, ns, size, fault, if_version):
    data = os.urandom(size)
    proxy.next["publish"].append(fault)
    proxy.next["Settle"].extend([lose_reply, refuse("unavailable")])
    assert behind.put(f"{ns}/a", data, if_version=if_version) == varve.Outcome(1, False)
    assert not proxy.next["Settle"]
    assert (client.namespace(ns).head, client.read(f"{ns}/a")) == (1, data)


@EACH_FAULT
def test_transactions_and_snapshots_in_doubt_apply_once(client, behind, proxy, ns, fault):
    for route in ("BeginTransaction", "publish", "CommitTransaction", "CreateSnapshot"):
        proxy.next[route].append(fault)
    with behind.transaction(ns) as txn:
        txn.put("a", b"a", if_version=varve.ABSENT)
    assert behind.create_snapshot(ns, "paper").version == txn.version == 1
    assert not any(proxy.next.values())
    assert (client.namespace(ns).head, client.namespace(ns).transactions) == (1, 0)


@SIZES
def test_a_request_that_arrives_after_its_retry_is_not_applied(client, behind, proxy, ns, size):
    proxy.next["publish"].append(hold)
    assert behind.put(f"{ns}/a", bytes(size)).version == 1
    assert proxy.held[0].forward()[0] != 200
    assert client.namespace(ns).head == 1


@SIZES
@pytest.mark.parametrize("later", ["lost", *sorted(set(varve.errors.BY_CODE) - {"unknown"}), "stale"])
def test_no_applied_commit_is_reported_as_failed(client, behind, proxy, ns, size, later):
    """Whatever comes after a lost reply, short of the log's record, leaves the doubt."""
    proxy.next["publish"].append(lose_reply)
    fault = {"lost": lose_request, "stale": refuse("invalid", stale_request=True)}.get(later) or refuse(later)
    proxy.always.update(publish=fault, Settle=fault)
    with pytest.raises(varve.Unknown, match="same key"):
        hasty(behind).put(f"{ns}/a", bytes(size), key="job")
    assert client.put(f"{ns}/a", bytes(size), key="job") == varve.Outcome(1, True)


def test_a_transaction_whose_commit_is_unknown_can_be_committed_again(client, behind, proxy, ns):
    proxy.next["CommitTransaction"].append(lose_request)
    proxy.always["Settle"] = lose_request
    with pytest.raises(varve.Unknown), hasty(behind).transaction(ns) as txn:
        txn.put("a", b"a")
    assert txn.commit().version == txn.commit().version == client.namespace(ns).head == 1


def test_a_conflict_whose_reply_was_lost_is_a_conflict(client, behind, proxy, ns):
    client.put(f"{ns}/a", b"theirs")
    proxy.next["publish"].append(lose_reply)
    with pytest.raises(varve.Conflict) as caught:
        behind.put(f"{ns}/a", b"ours", if_version=varve.ABSENT)
    assert (caught.value.paths, caught.value.head) == ({"a": 1}, 1)


def test_a_write_that_reached_nobody_is_unavailable(client, behind, proxy, ns):
    stranded = hasty(behind)
    stranded.put(f"{ns}/a", b"a")
    proxy.__exit__()
    stranded.close()
    with pytest.raises(varve.Unavailable):
        stranded.put(f"{ns}/b", b"b")


@pytest.mark.parametrize("code", sorted(set(varve.errors.BY_CODE) - {"unknown"}))
def test_each_code_has_its_exception(behind, proxy, ns, code):
    proxy.always["publish"] = refuse(code, retry_after_ms=400)
    with pytest.raises(getattr(varve, code.title().replace("_", ""))) as caught:
        hasty(behind).put(f"{ns}/a", b"a")
    assert (caught.value.code, caught.value.retry_after, proxy.routes.count("publish")) == (code, 0.4, 1)


def test_a_write_in_parts_that_fails_half_way_is_unknown_only_in_the_callers_own_transaction(
    client, behind, proxy, ns, monkeypatch
):
    monkeypatch.setattr("varve.transfers.SHARE_BYTES", 10)
    puts = [varve.Put(name, name.encode() * 10) for name in "ab"]
    proxy.next["publish"].extend([pass_on, lambda request: (time.sleep(0.2), refuse("full")(request))])
    with pytest.raises(varve.Unknown), behind.transaction(ns) as txn:
        behind.publish(txn.url(), puts, workers=2)
    assert client.namespace(ns).transactions == 0
    monkeypatch.setattr("varve._resume.RESUMED_BYTES", 10)
    proxy.next["publish"].append(pass_on)
    proxy.always["publish"] = refuse("full")
    with pytest.raises(varve.Full):
        behind.publish(ns, puts, workers=2)
    # The one that stays holds what arrived, for a repeat.
    assert (client.namespace(ns).head, client.namespace(ns).transactions) == (0, 1)


@SIZES
def test_a_clock_that_has_run_ahead_costs_only_a_retry(client, ns, size):
    ahead = varve.Client()
    true = ahead._session.clock(ns)
    ahead._session.hear(ns, Clock(true.namespace_id, true.logged_ms + 10**9))
    assert ahead.put(f"{ns}/a", bytes(size)).version == client.namespace(ns).head == 1


def test_overload_is_waited_out_where_it_was_met_and_for_as_long_as_it_says(client, ns):
    with Proxy(client.config.urls()[0]) as one, Proxy(client.config.urls()[1]) as other:
        one.next = other.next
        one.next["publish"].append(refuse("overloaded", retry_after_ms=300))
        both, start = varve.Client(replace(client.config, endpoints=[one.url, other.url])), time.monotonic()
        assert both.put(f"{ns}/a", b"a").version == 1
        assert time.monotonic() - start >= 0.3
        assert sorted(proxy.routes.count("publish") for proxy in (one, other)) == [0, 2]


def test_small_requests_go_to_the_gateway_that_a_reply_names(client, ns):
    def name_home(request):
        status, headers, body = request.forward()
        request.answer(status, {**headers, "Varve-Gateways": home.url.removeprefix("http://") + " elsewhere:1"}, body)

    with Proxy(client.config.urls()[0]) as home, Proxy(client.config.urls()[1]) as other:
        home.always = other.always = {"GetNamespace": name_home, "publish": name_home}
        for _ in range(12):
            varve.Client(replace(client.config, endpoints=[home.url, other.url])).put(f"{ns}/a", b"a")
        assert (home.routes.count("publish"), other.routes.count("publish")) == (12, 0)


def test_a_read_that_breaks_off_goes_on_with_the_same_contents(client, behind, proxy, ns):
    data = os.urandom(2 << 20)
    client.put(f"{ns}/a", data)
    proxy.next["files"].extend(
        [cut_reply, lambda request: (client.put(f"{ns}/a", bytes(2 << 20)), error_page(request)), cut_reply]
    )
    assert behind.read(f"{ns}/a") == data
    assert client.read(f"{ns}/a") != data


def test_a_read_in_a_transaction_never_mixes_two_contents(client, behind, proxy, ns):
    with client.transaction(ns) as txn:
        txn.put("a", os.urandom(2 << 20))
        proxy.next["files"].extend([cut_reply, lambda request: (txn.put("a", bytes(2 << 20)), pass_on(request))])
        with pytest.raises(varve.Conflict):
            behind.read(txn.url("a"))


def test_a_stream_that_has_failed_does_not_seem_to_have_ended(client, behind, proxy, ns):
    client.put(f"{ns}/a", b"data")
    proxy.next["files"].append(refuse("damaged"))
    with behind.open(f"{ns}/a") as file:
        with pytest.raises(varve.Damaged):
            file.read()
        assert file.read() == b"data"


def test_a_removal_that_a_replica_has_not_heard_of_is_not_settled_as_a_success(client, behind, proxy, ns):
    client.create_snapshot(ns, "paper")
    proxy.next["DeleteSnapshot"].extend([refuse("unknown", after_applying=True)] * 100)
    with pytest.raises(varve.Unknown):
        hasty(behind).delete_snapshot(ns, "paper")


@EACH_FAULT
def test_a_removal_in_doubt_succeeds_once_a_gateway_says_so(client, behind, proxy, ns, fault):
    client.create_snapshot(ns, "paper")
    proxy.next["DeleteSnapshot"].append(fault)
    behind.delete_snapshot(ns, "paper")
    assert not list(client.snapshots(ns))


def test_the_attempts_at_a_write_to_a_branch_share_a_name_that_no_other_write_has(client, behind, proxy, ns):
    names, tag = [], b"\xca\x20\x10"  # Field 521, of 16 bytes.

    def noting(then):
        def fault(request):
            names.append(request.body.partition(tag)[2][:16])
            then(request)

        return fault

    client.create_branch(ns, "work")
    proxy.next["publish"].extend([noting(refuse("overloaded", in_progress=True)), noting(pass_on), noting(pass_on)])
    for _ in range(2):
        behind.put(f"{ns}@work/a", b"a")
    assert len(names[0]) == 16 and names[0] == names[1] != names[2]


def test_a_removal_that_some_nodes_have_not_heard_of_is_pending(client, proxy, ns):
    client.create_snapshot(ns, "paper")
    proxy.next["DeleteSnapshot"].append(lose_reply)
    proxy.always["DeleteSnapshot"] = refuse("unknown", unheard_by=["n3"])
    with pytest.raises(varve.Pending) as pending:
        varve.Client(replace(client.config, endpoints=[proxy.url], retry_budget=0.05)).delete_snapshot(ns, "paper")
    assert pending.value.unheard_by == ("n3",)
