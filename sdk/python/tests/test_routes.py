from types import SimpleNamespace

from leaseflow._frames import Advice
from leaseflow._routes import Routes


def test_advice_with_no_url_retracts_a_route():
    routes = Routes([SimpleNamespace(url="a", is_connected=lambda: True)])
    for url, chosen in [("a", 0), ("stranger", 0), ("", None)]:
        routes.learn(Advice("pay", "city", "oslo", url, 9))
        assert routes.choose(SimpleNamespace(subject="pay", args='{"city":"oslo"}')) == chosen
