# A Go function embeds and serves an ignored `.env`

**How it showed.** `//go:embed static/*` takes dot files too. The function shipped and served `static/.env`, though an ignore file listed it.
The first fix for ignore files covered only servers, on the wrong guess that a module holds no files.

| Option | |
|---|---|
| Build in a copy of the folder | A Go package imports others from anywhere in its module, and from replaced modules |
| Refuse any embedded file that is ignored | The author has already said what is meant, and Docker would leave it out |
| **Hide such files from the compiler** | Chosen. `go list` names what would be embedded, and the build already has an overlay |

A file outside the function's folder goes by the ignore file beside its `go.mod`. Downloaded modules are not judged. A `.env` that no rule names stops the deploy, as for a server.

**Test.** `TestEmbeddedFilesObeyTheIgnoreFiles` looks for each file's bytes in the module.
