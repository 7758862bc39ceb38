"""One run. It is that of `several`, and shore's history is read throughout."""

from contextlib import nullcontext

from several.play import Run

from .harbour import Harbour
from .office import DailyClients, Office
from .setbacks import Setbacks


def play(harbour: Harbour) -> None:
    DailyRun(harbour).play()


class DailyRun(Run):
    operators: Office
    faults: Setbacks

    def __init__(self, harbour: Harbour) -> None:
        super().__init__(harbour)
        self.clients = clients = DailyClients(harbour)
        self.operators = Office(harbour, clients)
        self.faults = Setbacks(harbour, self.operators)

    def begin(self) -> None:
        super().begin()
        if self.work.has_two_people:
            self.operators.require_two_people()
        self.coast.thread(self.operators.read_the_history)

    def storm(self) -> None:
        if self.work.has_two_radios:
            self.coast.thread(self.faults.send_other_traffic)
        self.operators.may_forget = True
        super().storm()
        self.operators.may_forget = False

    def recall_alone(self) -> None:
        """With two radios, a sick release must go out and be recalled though neither joins the fleet."""
        with self.faults.joined_only_by_both() if self.work.has_two_radios else nullcontext():
            super().recall_alone()

    def finish(self) -> None:
        super().finish()
        for track in self.coast.tracks:
            self.operators.order(track, "history", is_last=True)
        for boat in self.coast.boats:
            self.clients.run(boat, "status", is_final=True)
