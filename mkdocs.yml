# `make site` builds this. scripts/site_hooks.py adds the pages outside docs/, and makes the menu.
site_name: embank
site_description: A parameter server for huge embedding tables
site_dir: target/site
use_directory_urls: false
hooks: [scripts/site_hooks.py]

theme:
  name: material
  font: false
  palette:
    - {media: "(prefers-color-scheme: light)", scheme: default, primary: teal}
    - {media: "(prefers-color-scheme: dark)", scheme: slate, primary: teal}
  features: [content.code.copy, navigation.footer, navigation.indexes, navigation.tabs, search.highlight]

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc:
      permalink: true
      # The same anchors as GitHub's, so that one link works in both places.
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}

validation:
  links: {anchors: warn, unrecognized_links: warn}
