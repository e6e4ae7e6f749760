# Play's escaped semicolon was stored twice

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A tenant stored `net;; 30 days`, where Play stores one semicolon.

**Cause.** Paddock knew Play's marks, and not its escape.

**Fix.** A file with Play's marks and `;;` is refused, as are the placeholders of Play, MyBatis and tern. Replacing the escape isn't safe, since both the command and the worker read a file, and `;;;;` would be halved twice.

**Tests.** `TestUpRefusesWhatIsUnclear`.

**A wrong first fix.** It [refused comments too](play-comment-refuses-stored-folder.md).
