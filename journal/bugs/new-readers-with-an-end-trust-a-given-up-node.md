# Readers with `--to` gave the abandoned ticks of a given-up node

- **Found by** a model, as tester `core5`.
- **How it showed.** While only the given-up machine was up, `digest --to` and `export --to` gave its history with status 0.
- **Cause.** A reader with an end needs no certainty once the saved mark has passed it. The client went by the generation of the nodes that answered, though its folder knew a later one.
- **Fix.** That mark, and every answer, is cut to what the later of the two generations has kept. Later ticks are refused, since no node that has them answers.
- **Test.** `test_a_given_up_machine_alone_gives_none_of_its_later_ticks`.
