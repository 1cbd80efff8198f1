# Where the time goes

## The question

Where does a tick's time go on separate, shared machines, and what holds up its last results? One machine cannot say: ten servers and their senders need 56 cores, and share one host's speed.
