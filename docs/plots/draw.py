#!/usr/bin/env python3
"""Draws each set of figures in figures.toml as NAME.svg, and writes it into the pages.

A page asks for a set with `<!-- figures: NAME -->`. What follows, up to `<!-- end -->`, is replaced.
"""

import re
import tomllib
from dataclasses import dataclass
from html import escape
from pathlib import Path

HERE = Path(__file__).resolve().parent
PAGES = [HERE.parent.parent / "README.md", HERE.parent / "performance.md"]
COLOURS = {"Paddock,": "#1a7f5a", "Paddock": "#a9b8b1", "PostgreSQL": "#336791", "With": "#336791"}  # by first word
WIDTH, MARGIN, BARS_FROM, LONGEST_BAR, LINE = 680, 16, 170, 490, 22


@dataclass
class Figures:
    series: list[str]
    note: str
    rows: dict[str, list[list[float]]]

    def svg(self) -> str:
        """Each row is a group of bars on a scale of its own, which starts at zero."""
        parts, y = [], MARGIN
        for title, cells in self.rows.items():
            parts.append(f'<text x="{MARGIN}" y="{y + 13}" font-weight="bold">{escape(title)}</text>')
            scale = LONGEST_BAR / max(map(max, cells))
            for name, cell in zip(self.series, cells, strict=True):
                y += LINE
                median, low, high = (round(BARS_FROM + value * scale) for value in cell)
                colour = COLOURS[name.split()[0]]
                parts += [
                    f'<text x="{MARGIN}" y="{y + 13}">{escape(name)}</text>',
                    f'<path d="M{BARS_FROM} {y + 8}H{median}" stroke="{colour}" stroke-width="16"/>',
                    f'<path d="M{low} {y + 4}v8m0 -4H{high}m0 -4v8" stroke="black"/>',
                    f'<text x="{BARS_FROM - 8}" y="{y + 13}" text-anchor="end">{cell[0]:,}</text>',
                ]
            y += LINE + MARGIN
        legend = "A bar is the median of the runs, and its line is their range. Each group has its own scale."
        return "\n".join([
            f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{y + LINE}"',
            f'  viewBox="0 0 {WIDTH} {y + LINE}" font-family="sans-serif" font-size="13">',
            '<rect width="100%" height="100%" fill="white"/>',
            *parts,
            f'<text x="{MARGIN}" y="{y + 6}" font-size="11" fill="#555">{legend}</text>',
            "</svg>\n",
        ])

    def table(self) -> str:
        lines = [["Median (range)", *self.series], ["---"] * (1 + len(self.series))]
        for title, cells in self.rows.items():
            lines.append([title, *("{:,} ({:,} to {:,})".format(*cell) for cell in cells)])
        return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    for name, fields in tomllib.loads((HERE / "figures.toml").read_text("utf-8")).items():
        figures, plot = Figures(**fields), HERE / f"{name}.svg"
        plot.write_text(figures.svg(), "utf-8")
        for page in PAGES:
            image = f"![A plot of the table below]({plot.relative_to(page.parent)})"
            block = f"\n{image}\n\n{figures.table()}\n\n{figures.note}\n"
            around = re.split(f"(?s)(?<=<!-- figures: {name} -->).*?(?=<!-- end -->)", page.read_text("utf-8"))
            page.write_text(block.join(around), "utf-8")


if __name__ == "__main__":
    main()
