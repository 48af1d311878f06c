"""An address may come to be another cluster's, with the same token."""

from dataclasses import replace

import pytest

import varve


def test_a_client_of_another_cluster_is_refused(client, ns):
    assert client.config.cluster_id
    astray = varve.Client(replace(client.config, cluster_id="another", retry_budget=0.1))
    with astray, pytest.raises(varve.Unavailable, match="is meant for"):
        astray.put(f"{ns}/a", b"a")
    assert client.namespace(ns).head == 0


def test_a_client_keeps_to_the_cluster_that_answered_first(client, proxy, ns):
    def pose_as_another(request):
        status, headers, body = request.forward()
        request.answer(status, {**headers, "Varve-Cluster": "another"}, body)

    proxy.next["GetNamespace"].append(pose_as_another)
    with varve.Client(replace(client.config, endpoints=[proxy.url], cluster_id="", retry_budget=0.1)) as untold:
        untold.namespace(ns)
        with pytest.raises(varve.Unavailable, match="is meant for"):
            untold.namespace(ns)
