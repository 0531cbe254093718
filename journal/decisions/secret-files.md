# Which files stop a deploy as secrets

**The problem.** A check from outside deployed a static server whose folder had `credentials.json`, `id_rsa` and an `.npmrc` with a
token, all listed in `.gitignore`. All three shipped with no word, and the server served them. Only [names like
`.env`](../bugs/bug-env-and-git-shipped.md) stopped a deploy.

| Option | Why not |
|---|---|
| Leave out what git ignores | That is also `node_modules`, `dist` and built programs. Deploys that work would break. |
| Stop at each file that git singles out | Built programs, compiled style sheets and `*.tsbuildinfo` would stop deploys that ship no secret. |
| A longer list of names | Five of this repository's own folders have an `.npmrc` with no token. `config.json` is on no list. |
| Scan all contents for passwords | Translations and bundles are full of `password: "…"`. |
| Ask `git check-ignore` | It needs git and a repository. An unpacked archive has neither. |

None of these was built; each fails on the ordinary folders named beside it.

**Chosen.** Proof, or two of three signs. Proof is a private key, or a file that exists only to hold logins, such as `.netrc`. The
signs are a name that says so, a literal password among the contents, and that git ignores the file for its own sake. What git
ignores along with a whole folder is built output, and has no such sign. What git ignores and still ships is named in one line.

The check looks at what ships, after the build. So `npm ci && rm .npmrc` works as before. A `.env` is still refused before the build,
since bundlers copy its values.

**What is left.** A password in a file with a plain name that git tracks ships, as does a key in a folder of tests or in an installed
package. Files above 64 KB are judged by name alone.

**Tests.** `TestSecretsStopADeployAndBuiltOutputDoesNot`, `TestTheRepositorysGitignoreCountsInAFolderBelow`,
`TestEmbeddedFilesObeyTheIgnoreFiles`.
