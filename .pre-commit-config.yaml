# `make hooks` installs these. They are the quick part of `make lint`, and use the same copies of the tools.
repos:
  - repo: local
    hooks:
      - id: cargo-fmt
        name: cargo fmt
        entry: cargo fmt --all
        language: system
        types: [rust]
        pass_filenames: false
      - id: ruff-check
        name: ruff check
        entry: .venv/bin/python -m ruff check --force-exclude --fix
        language: system
        files: \.pyi?$
        require_serial: true
      - id: ruff-format
        name: ruff format
        entry: .venv/bin/python -m ruff format --force-exclude
        language: system
        files: \.(pyi?|md)$
        require_serial: true
      - id: workflows
        name: make lint-workflows
        entry: make lint-workflows
        language: system
        files: ^\.github/
        pass_filenames: false
