# The journal

The journal says what was tried, and why things are as they are. Its pages are history, so they may name tests, files and checks
that have since been deleted. A figure is that of the commit and the test bed that its page names.
[docs/performance.md](../docs/performance.md) has the present ones. The developers, testers and readers that the pages mention were models.

| Folder | Holds |
|---|---|
| [decisions](decisions/README.md) | Each design decision, with its problem, every option's numbers and the wrong guesses. Begin here. |
| [measurements](measurements/README.md) | Earlier figures and reports, and the runs that checked the promises. |
| [bugs](bugs/README.md) | Each bug, with how it showed, its cause and its fix. |
