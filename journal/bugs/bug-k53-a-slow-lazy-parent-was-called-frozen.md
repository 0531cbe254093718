# K53: a healthy parent was called frozen after half a second

**Found by** a model that read the tests which had been eased after failures.

**How it showed.** On a busy machine the depot's tests got no lazy link. bc01e3d4 had their fleet repeat the order, which a node
does not do. It also tripled the bound on hangs, and ran `TestCrawlingParentIsLeft` alone.

**Cause.** A dial for a lazy link had 500 ms, so that the next parent is asked soon. The last parent had no more, though after it
the node does without, and its clones wait for the whole image.

**Fix.** The last parent that could grant a first link has 2 s, as a stream's parent has. All three easings are undone.

**Tests.** The last case in `plan/source/testdata/patience` failed before. The depot's tests passed three times of three with the
race detector, on four shared cores.

**Cost.** A dial to a last parent that is really frozen stays open for 1.5 s more. The copy goes on meanwhile.
