"""Hrana's requests and results."""

import base64
from typing import Any

Value = None | int | float | str | bytes
Statement = str | tuple[str, list[Value]]
Rows = list[tuple[Any, ...]]
Result = Rows | str  # the text is an error
Json = dict[str, Any]

CLOSE: Json = {"type": "close"}


def encode(value: Value) -> Json:
    match value:
        case None:
            return {"type": "null"}
        case int():
            return {"type": "integer", "value": str(value)}
        case bytes():
            return {"type": "blob", "base64": base64.b64encode(value).decode()}
    return {"type": "float" if isinstance(value, float) else "text", "value": value}


def decode(value: Json) -> Any:
    if value["type"] == "blob":
        return base64.b64decode(value["base64"] + "==")
    return int(value["value"]) if value["type"] == "integer" else value.get("value")


def execute(statement: Statement) -> Json:
    sql, args = (statement, []) if isinstance(statement, str) else statement
    return {"type": "execute", "stmt": {"sql": sql, "args": [encode(arg) for arg in args]}}


def pipeline(*statements: Statement) -> Json:
    """Returns a request that runs the statements on a new stream, and closes it."""
    return {"requests": [*map(execute, statements), CLOSE]}


def results(answer: Json) -> list[Result]:
    """Returns a pipeline's errors, and the rows of its statements."""
    found: list[Result] = []
    for result in answer["results"]:
        if result["type"] == "error":
            found.append("{code}: {message}".format(**result["error"]))
        elif result["response"]["type"] == "execute":
            found.append([tuple(map(decode, row)) for row in result["response"]["result"]["rows"]])
    return found


def series(count: float) -> str:
    """Returns a WITH clause whose table n(i) counts from 1."""
    return f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {int(count)})"
