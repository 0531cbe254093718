# J4: the box office's script deleted a folder that it had not made

**How it showed.** `database.sh delete FOLDER` removed any folder of its user's that held a file named `password`.

**Cause.** That file was the only sign that it looked for.

**Fix.** It also wants the line that it wrote itself in `data/postgresql.conf`, which names that very folder.

**Test.** `TestBoxOfficeScriptDeletesOnlyItsOwnFolder`.

**Cost and limits.** A database whose folder was moved is refused; it could not have started there either.

**Second reading.** Only read; found nothing.
