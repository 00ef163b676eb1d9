# A tag such as v0.3.0 publishes the very wheel that was tested. CONTRIBUTING.md has the steps.
name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

concurrency:
  group: release

jobs:
  make:
    name: make ${{ matrix.target }}
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    strategy:
      matrix:
        target: [test, test-wheel, deny]
    env:
      CARGO_INCREMENTAL: "0"
      TARGET_TO_MAKE: ${{ matrix.target }}
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: ./.github/actions/prepare
      - run: make "$TARGET_TO_MAKE"
      - if: matrix.target == 'test-wheel'
        uses: actions/upload-artifact@v6
        with:
          name: wheel
          path: dist/*.whl
          if-no-files-found: error

  publish:
    name: make publish
    needs: make
    runs-on: ubuntu-24.04
    timeout-minutes: 15
    environment: pypi
    permissions:
      contents: read
      id-token: write # PyPI trusts this workflow, so there is no stored token.
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: actions/download-artifact@v7
        with:
          name: wheel
          path: dist
      - run: make publish TAG="$GITHUB_REF_NAME"
