"""Submit, follow and analyse tickgraph runs. See docs/python-client.md."""

from tickgraph.calibration import CalibrationResults, run_calibration
from tickgraph.cluster import Cluster
from tickgraph.errors import ClusterUnavailableError, InvalidInputError, RunFailedError, TickgraphError
from tickgraph.run import ArchiveStatus, Run, RunStatus
from tickgraph.sweep import Ensemble, SweepResults, run_sweep

__all__ = [
    "ArchiveStatus",
    "CalibrationResults",
    "Cluster",
    "ClusterUnavailableError",
    "Ensemble",
    "InvalidInputError",
    "Run",
    "RunFailedError",
    "RunStatus",
    "SweepResults",
    "TickgraphError",
    "run_calibration",
    "run_sweep",
]
