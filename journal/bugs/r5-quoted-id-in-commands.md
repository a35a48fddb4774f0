# Two commands took an id in quotes for another id

An independent check of the clients found it.

A worker takes `"ride-7"` for `ride-7`. But `dead-letters --id` and `failures --id` compared the spelling, and found nothing. `each --id '"job"'` put the quotes inside each key's id, so it did every key again after `--id job`.

The filter now drops the quotes. `each` refuses such an id, since dropping them would repeat a job that was begun with them. `a_failure_is_logged_once_and_any_worker_shows_its_id_stack_and_trace` and `each_does_every_key_once_though_it_is_killed` show both. It costs nothing.
