"""After etcd is restored from a recent backup, `rewrite-map` reports success, but a standby undoes it, and failover stays off.

The backup lacks only the last write. The coordinators are left running, as the runbook says. The leader rewrites the map.
The standby does not see that write, takes over, and stores its own older map on top. From then on neither decides
anything, as the status says if anyone looks again. The next server that dies is never
replaced, and its shards stay down until someone runs `rewrite-map` again.

Cause: `EtcdRegister::read` and `put` (crates/node/src/coordinator/etcd.rs) know the map only by its `mod_revision`, which a
restored etcd gives out again. `MapStore::refresh` (map_store.rs) keeps its old number after it has seen the store go back.
So the rewritten map passes for `Unchanged`, and the swap succeeds. The standby then `is_behind` for good, since it asks
the servers for their map only while it cannot reach the store (`exchange_messages` in servers.rs).

The standby has to read etcd before the servers' next reports. To make that certain, the script holds the servers still
for a moment. With `--no-pause` it does not.

Right: a coordinator that has seen the store go back reads its value before it trusts it again. The failover happens.

With `--control` the backup lacks five writes.
"""

from _rig import *


def restore(etcd, backup):
    shutil.rmtree(etcd.data)
    kept = [it for it in etcd._command if it.startswith(("--name", "--data-dir", "--initial-"))]
    subprocess.run(["etcdutl", "snapshot", "restore", backup, *kept], check=True, capture_output=True)
    etcd.start()


def scene(folder):
    flags = {"server_flags": ["--disk-reserve", "16MiB"], "coordinator_flags": ["--failure-timeout", 2]}
    with Etcd(folder / "etcd") as etcd:
        cluster = Cluster(folder, 3, 3, etcd=etcd, coordinators=2, **flags)
        leader, standby = cluster.coordinators[0], cluster.coordinators.pop()
        with cluster:
            cluster.coordinators.append(standby.start())
            time.sleep(5)
            etcd.ctl("snapshot", "save", str(folder / "backup"))
            with connect(cluster.address) as client:
                for number in range(5 if CONTROL else 1):
                    add_one(counting(client, f"ads-{number}"), np.arange(100))
            time.sleep(2)

            etcd.kill()
            restore(etcd, folder / "backup")
            time.sleep(4)
            held = [] if "--no-pause" in sys.argv else cluster.servers
            for server in held:
                server.pause()
            # Given all addresses, the command asks any one of them first.
            rewrite = run_embank("rewrite-map", leader.address)
            time.sleep(0.35)
            for server in held:
                server.resume()
            assert rewrite.returncode == 0, rewrite.stderr

            time.sleep(5)
            cluster.servers[0].kill()
            try:
                with connect(cluster.address, 40) as client:
                    assert (client.table("ads-0").read(np.arange(100))[0] == 1).all()
            except embank.Unavailable:
                print(run_embank("status", standby.address).stdout)
                return True, f"rewrite-map said {rewrite.stdout.strip()!r}, but no failover came in 40 s"
            return False, "the killed server was replaced"


main(scene)
