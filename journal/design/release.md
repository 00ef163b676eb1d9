# What a release needs

## A wheel for machines older than ours

Version 0.1's wheel took whatever glibc the builder had. Built on Debian 12, auditwheel rates it `manylinux_2_34`, so pip would refuse it
on Ubuntu 20.04 and RHEL 8, where PyTorch's own wheels (`manylinux_2_28`) install.

| Option | |
|---|---|
| The system's linker | Needs glibc 2.34. `auditwheel repair --plat manylinux_2_28_x86_64` refuses it, which also shows that our check can fail |
| The manylinux container | The usual way, but `make wheel` would then need a container engine. Not tried |
| **Zig as the linker, from PyPI** | Needs glibc 2.28, and nothing outside `.venv`. Chosen |

We feared that Zig would link its own `memcpy` and `memset` in place of glibc's tuned ones. It does not: both builds import them. We have not
compared the two builds' speed. What we had not expected is that Zig, asked to strip debug information, strips every symbol, so a server's
backtrace would have named no function. The wheel is now not stripped, and takes 10.6 MB instead of 8.6.

Zig's build shares nothing with `make setup`'s, and costs about 14 minutes of CPU. So `make test` goes on packing the code that it has already
compiled, and `make test-wheel` runs the same test on the real wheel.

## The compiler

`rust-toolchain.toml` pins it. rustup goes by a toolchain's name, so with no network, a machine whose `stable` is that very version could not
run `cargo` at all. The Makefile therefore uses `stable` when it is the pinned version and the pinned name is missing.

## The site

The pages link to each other, to the journal and to source files by relative paths, and have to stay readable in the repository. So
`scripts/build-site` copies whatever the README leads to, in the repository's layout, and takes the menu from the README's order.

The first version was a hook for Material for MkDocs (`b5c6d95`). It built, and then announced that the theme's life ends in May 2027. Zensical
is its successor. Copying the pages first takes about as much code as the hook did, and depends on no generator's interface.

## The first run of the image and the unit

| What | How it was run |
|---|---|
| The guide for plain machines | Followed on three virtual machines and a trainer, with etcd 3.5, on a build that needed no `init`. One of the three was then destroyed under light training: the longest wait was 2.2 s, and no update was refused or left in doubt |
| Alerts, dashboard queries, `prometheus.yml` | Run against a real Prometheus and cluster by `make test`. The dashboard has not been opened in Grafana |
| etcd of three members | `make test` kills a primary under load at the moment at which etcd's leader is killed or paused |
| `make-credentials`, `embank init` | Run by `make test`, also with TLS and with etcd |
| Kubernetes manifests | Only rendered by kustomize and validated against the schemas of Kubernetes 1.37. Never applied |
| Dockerfile | Built by Buildah, on stand-ins for its two base images that were made from Debian 12 and Rust 1.95. The image ran a cluster as its own user, and a client trained on it. Never built by Docker, nor from the real base images |
| systemd unit | Run with this guide's settings on three emulated machines with systemd 252, likewise without `init`. One client trained while a machine's nodes were killed, a server was stopped, a machine was rebooted, and all three machines were killed and booted again. The nodes came back each time, and every update was applied once |

The Dockerfile needed no change. Three things came out of the unit's run:

- systemd made the data folder readable by every account, and rows on disk are not encrypted. The unit now sets `StateDirectoryMode=0700`.
- We expected systemd's default of 1,024 open files to bite. It does not, because a node raises its own limit.
- With the certificate from `make-credentials`, etcd 3.4 logs "ignoring common name in gRPC-gateway proxy request" about four times a second
  on each member. Nothing failed, and we have not changed it.

The dashboard has still not been opened in Grafana, which is in neither Debian 12 nor PyPI.
