"""Makes the repository's Markdown into a site, with no second copy of any page or list of pages.

The pages are written to be read in the repository, so the site keeps the repository's layout, and their
relative links work as they stand. A source file or folder that a page links to gets a page that shows it.
The menu follows the order of the README's links, and for the journal that of its index.
"""

import re
from pathlib import Path

from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files, InclusionLevel

ROOT = Path(__file__).resolve().parent.parent
# Code is matched first, so that `rows[0](x)` is not taken for a link. Only a link sets the group.
CODE_OR_LINK = re.compile(r"```.*?```|`[^`]*`|\]\((?!\w+:)(?P<path>[^)#\s]+)", re.DOTALL)
SHOWN_AS_THEY_ARE = {".md", ".png", ".svg"}
PROJECT_PAGES = ["CONTRIBUTING.md", "SECURITY.md", "CHANGELOG.md"]


def on_config(config: MkDocsConfig) -> None:
    config.nav = [
        {"Home": "README.md"},
        {"Guides": listed_in("README.md", folder="docs")},
        {"Journal": ["journal/README.md", *listed_in("journal/README.md", folder="journal")]},
        {"Project": PROJECT_PAGES},
    ]


def on_files(files: Files, config: MkDocsConfig) -> Files:
    """Replace the files of docs/ with all that can be reached from the README by links."""
    site = Files([file for file in files if file.src_dir != config.docs_dir])
    waiting, seen = ["README.md", *PROJECT_PAGES], set()
    while waiting:
        name = waiting.pop()
        if name in seen or not (ROOT / name).exists():  # MkDocs reports the broken link.
            continue
        seen.add(name)
        if Path(name).suffix in SHOWN_AS_THEY_ARE:
            site.append(File(name, str(ROOT), config.site_dir, config.use_directory_urls))
        else:
            page = source_page(name)
            site.append(
                File.generated(config, f"{name}.md", content=page, inclusion=InclusionLevel.NOT_IN_NAV)
            )
        if name.endswith(".md"):
            waiting += linked_from(name)
    return site


def on_page_markdown(markdown: str, **_: object) -> str:
    """Point each link to a source file or folder at the page that shows it."""

    def redirect(match: re.Match[str]) -> str:
        is_source = match["path"] and Path(match["path"]).suffix not in SHOWN_AS_THEY_ARE
        return f"{match[0].rstrip('/')}.md" if is_source else match[0]

    return CODE_OR_LINK.sub(redirect, markdown)


def linked_from(page: str) -> list[str]:
    """The files that a page links to, in order, named from the repository's root."""
    paths = filter(None, CODE_OR_LINK.findall((ROOT / page).read_text()))
    return [((ROOT / page).parent / path).resolve().relative_to(ROOT).as_posix() for path in paths]


def listed_in(page: str, folder: str) -> list[str]:
    """A folder's pages in the order of their last links, since a table of contents ends the page."""
    names = [name for name in linked_from(page) if Path(name).match(f"{folder}/*.md")]
    return list(dict.fromkeys(reversed(names)))[::-1]


def source_page(name: str) -> str:
    source = ROOT / name
    page = f"---\nsearch: {{exclude: true}}\n---\n# {name}\n"
    for file in sorted(filter(Path.is_file, source.iterdir())) if source.is_dir() else [source]:
        page += f'\n````{file.suffix[1:] or "text"} title="{file.name}"\n{file.read_text()}\n````\n'
    return page
