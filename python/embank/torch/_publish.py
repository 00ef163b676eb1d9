import os
from concurrent.futures import ThreadPoolExecutor
from embank._versions import to_safetensors
from embank.torch._job import drain_declared_jobs
from embank.torch._table_checkpoint import banks_of, tables_of
from embank.torch._weight import Weight
POOL = ThreadPoolExecutor(1)
def publish(url, model, wait=True):
    tables = tables_of(banks_of(model)); client = tables[0].client
    drain_declared_jobs(tables)
    client.flush(tables)
    dense = to_safetensors({k: v.numpy() for k, v in model.state_dict().items() if not isinstance(v, Weight)})
    needed = [(table.name, *table._open().identity()) for table in tables]
    f = POOL.submit(client._transfers(False).publish, os.fspath(url), needed, dense, ("int8", 10, False, None))
    if wait: f.result()
    return f
