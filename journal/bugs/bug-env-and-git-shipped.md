# A deploy copied `.env` and `.git` to every node

**How it showed.** A server's folder had both, with `.env` listed in `.gitignore` and `.dockerignore`. Both were in each clone's folder, with no warning.

**Fix.** `.forktreeignore`, or else `.dockerignore`, is read with Docker's own library. `.git` never ships. A `.env` that would ship stops the deploy until it is ignored or named.

**Which file.** `.gitignore` lists `node_modules` and built programs, which a server needs, so it is not read.

**Stop, warn or drop.** A warning comes after the leak. Dropping a `.env` silently lets a server start on its defaults, which may be another database. So the deploy stops.
An exception for a folder (`*`, then `!api`) does not settle `api/.env`, since it does not show that the author thought of it.

**The build.** A `.dockerignore` commonly lists what a build makes.
- Ignoring after the build drops `node_modules` and `dist`.
- Building with everything, and dropping the ignored files that the build did not touch, fails for `test -d node_modules || npm ci` and for any incremental compiler, which touch nothing.
- Ignoring before the build, as Docker does, was chosen. The build still sees `.git`, for a version. The build of an image sees everything, because `Dockerfile` is often ignored and the builder reads the file itself.

**`ship`.** `!.env` in `.dockerignore` would change the author's images too, and a new `.forktreeignore` hides all of `.dockerignore`. So the manifest can name exceptions.

**What is left.** A needed file that only the program names cannot be foreseen. The deploy prints what it left out, above the server's own error. Secrets under other names [have their own rule](../decisions/secret-files.md).

**Test.** `TestWhatShips`.
