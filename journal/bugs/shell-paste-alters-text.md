# Text that is pasted at the shell's prompt is stored altered, with no error

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe.

## How it showed

An INSERT with a string is pasted into `paddock shell` on a terminal. 3 of 3 runs:

- `caf<U+FFFD> au lait` is stored as `caf au lait`. Paddock itself prints that character for bad UTF-8.
- A form feed is dropped, and so are escape sequences.
- A text of 400 lines that end in CRLF gains empty lines: it is stored with 435 to 449.

Tabs and LF line ends are kept.

## Cause

internal/clients/shell/editor.go hands pasted text to `term.Terminal` as keystrokes, without bracketed paste, and rescues only the tab. That drops U+FFFD and takes control characters for editing keys. It counts CRLF as two line ends if a read ends between them (editor.go). `readRaw` (internal/clients/shell/prompt.go) also leaves raw mode after each line, and the terminal then turns CR into LF.

## A right result

Pasted text is stored as it is, with CRLF as one line end, or the statement is refused.

The expected failure [`shell_paste_alters_text.py`](../../openbugs/cases/shell_paste_alters_text.py) shows it.
