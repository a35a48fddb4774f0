"""The README's code, as it is printed but for its addresses."""

import asyncio
import re
import runpy

from conftest import CLONE, Cluster

from leaseflow import AsyncClient


def test_the_readme_pays_once_and_reads_a_balance(tmp_path):
    readme = (CLONE / "sdk/python/README.md").read_text()
    [code] = re.findall(r"```python\n(.*?)```", readme, re.DOTALL)
    with Cluster(tmp_path) as cluster:
        bank = CLONE / "crates/cli/src/init/project/workflows.ts"
        cluster.operate("deploy", bank, "--allow-removing")
        cluster.operate("run", "deposit", '{"to": "ann", "cents": 1000}')
        app = tmp_path / "app.py"
        app.write_text(re.sub(r"https://[\d.]+:7400", cluster.urls[0], code))
        for _ in range(2):
            names = runpy.run_path(app)

        async def read():
            async with AsyncClient(cluster.urls) as client:
                return [await names["balance"](client, name) for name in ("ann", "bo", "cy")]

        assert asyncio.run(read()) == [750, 250, 0]
