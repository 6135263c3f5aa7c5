# Trying to break prepared locks

A model that had not written [marks](marks.md) or [closures](closing-the-cluster.md) tested them on real processes, from the documents. All of this was model-run.
