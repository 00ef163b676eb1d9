name: Prepare
description: Gives the runner what CONTRIBUTING.md asks of a developer's machine. The Makefile installs the rest.
runs:
  using: composite
  steps:
    - uses: actions/setup-python@v6
      with:
        python-version: "3.11"
    - name: Install the toolchain that rust-toolchain.toml names
      run: rustup toolchain install
      shell: bash
    - name: Let the fault tests make network namespaces without root
      run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      shell: bash
